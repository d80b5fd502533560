# Searching a log of 10,000,000 commits

## Problem

`BenchmarkLongLog` in `test/e2e` applies 10,000,000 single-row commits of 40 nodes and 1,000 authors, and then runs commands on the
serving node. Whatever starts from a commit's ID or a row was already independent of the log's length. Every other filter decoded each
header until it reached its limit, `--table` decoded and hashed each body too, and SQL converted every commit to a row first.

## Options

1. **An index entry for each commit and filter.** It adds several keys to every commit, on the path of the main job. Not built.
2. **Summaries cached in memory.** No format change, but the first search and every command on a stopped node stay linear. Not built.
3. **A stored summary for each log entry**: its least and greatest wall time, and hashes of its authors, kinds and tables. Chosen. This log
   has about 640 entries. A summary has a key of its own, so entries keep their format, and one without a summary is simply decoded.
   A bit mask in place of the list of hashes would make a rare table collide with one of 80 common ones.

Wall clocks can be wrong, so a search cannot stop at the first entry that is too old. It tests every summary instead.

For SQL, a planner rule hands the scan the conjuncts above it and a `LIMIT` sorted by time, and the plan keeps its own filter and sort. An ordered index
on `time` would need a merge of overlapping entries. The scan instead raises its lower bound to the n-th latest time seen so far, after which the
summaries exclude nearly everything. That is valid only if the scan applies every conjunct itself.

## Results

One run each on 4 cores, with the start of the command's process (about 45 ms). The load average was about 140 before and 60 after, on 22 cores.

| Request | Before, s | After, s |
|---|---|---|
| `log`; `--before`; `--node`; `--row` | 0.16; 0.26; 0.08; 0.06 | 0.05; 0.11; 0.05; 0.05 |
| `show`; `revert --dry-run` | 0.07; 0.06 | 0.06; 0.06 |
| `log --since`; `--until` | 3.5; 3.6 | 0.08; 0.07 |
| `log --author`; `--message`; `--kind` | 3.3; 2.9; 2.3 | 0.08; 0.08; 0.06 |
| `log --table` | 12.6 | 0.09 |
| `mesh_commits` by `author`; `kind`; two minutes of `time` | 39; 37; 57 | 0.07; 0.06; 0.07 |
| `WHERE kind = 'write' ORDER BY time DESC LIMIT 10` | 43 | 0.07 |
| `COUNT(*) WHERE row_count = 1` | 25 | 11.7 |

In three alternating runs on the stopped node, `--author` took 2.19, 2.63 and 2.83 s of processor time before and 0.06 to 0.10 s after. `--table` took
11.5, 11.7 and 12.3 s, and then 0.06 to 0.11 s. Those include opening the store.

Still linear: a count or any other condition in SQL, and `--message` if most entries have a commit with a message.
