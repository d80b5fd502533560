# Routing each write once for all scopes

This replaces the marking of [the first index](scope-index.md). Its entries, cursors and `Selector` stay.

## The problem

**A large merge.** After 30 laptops had returned 1,500,000 operations, the pass took 12.9 s and 33.6 CPU s, and nothing was sent before its end. A profile gave deciding 19.4 CPU s (row lookups 6.9), the search for children 6.5,
decoding the log again 2.4, and writing the index 2.1. Marking cost the merge 1.4 CPU s inside the laptops' wait, and its marks then overflowed and were discarded.

**Cliffs.** Scripts that time one shape against a control found seven in which a pass read a whole scope, the database or other clinics' conflicts; the table under Figures has them. They had three causes:

- Whenever a write could not tell a record's scopes, it marked all of them.
- No index led from a parent to its deleted or hidden children, so a transfer read every such conflict.
- One hash covered the whole schema, and one counter the marks of all scopes.

## The first prototype

[Its patch](../experiments/scope-pass) made the same pass cheaper. These are single runs of the pass and the listing, without a network, on 3,000,000 rows:

| Change, each alone | s | CPU s | Why it was not kept as it was |
|---|---|---|---|
| None | 12.9 | 33.6 | |
| Read the fold's output | 7.9 | 22.5 | Every scope decided every record. It missed forwardings at first, and always a collection and a superseded write. |
| No child search under new parents | 10.4 | 27.0 | It lost an adopted orphan when the marks overflowed, and under a dropped constraint. |
| A shared parent cache, and parallel bookkeeping | 10.7 | 28.6 | |
| All three | 4.5 | 14.3 | |

Deciding membership inside the fold was rejected before that: the fold visits tables by ID and not parents first, and conflicts are derived after it.

## Options

None but the chosen ones was built; the reasons are from reading the code and from the profile above.

| Question | Rejected | Chosen |
|---|---|---|
| Who finds a record's scopes? | The merge: it pays for that in the wait, and sees a filter that passes change under it. One pass for all scopes: it has no race, but a small clinic waits for another's 1,500,000 decisions. | A **router** between the merge and the passes |
| From what? | A walk up the parents, which needs no state but several lookups for each record | The in-memory filter. The router visits parents first and adds each marked key, so a new parent's children need no search. |
| Where do rows come from? | The merge's table files: no copy, but they lack the replayed local commits, and a compaction deletes them | A copy by each fold task, up to half of the cache's size and 512 MiB. A counter of rewrites invalidates all copies at a collection or state sync. |
| Who wrote a record? | Its versions' dots, which miss a superseded write; the log, which cost 2.4 CPU s | The fold reports each operation's dot. |
| How are deleted and hidden rows found? | An index that `derive` maintains: exact and visible in views, but every node pays, and `verify`, repair, state sync and the migration must know it | An **owner index** that the router writes. It is a superset and never shrinks, so a pass at an older view needs no snapshot. |
| Its key | The child's table first: a new visit would cost a seek for each of its 20 child tables | The parent's table first |
| A pass finds keys after later writes were routed | Deciding those keys again, as before, which doubles a first build | Keep the batches that overlap a pass, and route them again for its scope. A stored index that is loaded late uses the same history. |
| Shared tables | A cursor with two sequences, which changes the protocol | One index. A scope's list gets a reference to a range of it, and only when a node asks. |
| A schema change | One hash for each table, which changes with `ADD COLUMN` | A hash for each column; new columns are ignored, and conflicts are routed as usual. |
| Overflow | A limit for each scope, which the router could apply only after it had kept the keys | A limit of 4,194,304 keys for the queue, which loses single tables |
| An index of format 5 | Discarding it: 0.4 MB and 11 CPU s for each laptop's hashed whole copy | One pass over each table, which lists only the differences |

Two rules replaced special cases. A deleted parent now has an entry in the scope to which it leads its children, even if that does not hold it; this removed `hasRewrittenMarker`, `hasChangedOwner` and their scans.
And a write to an irregular parent routes its irregular children, whichever scopes hold it.

## Figures

`meshbench target --scale 1 --clinics 10 --backlog 250000 --laptop-backlog 50000 --epochs 375000 --cases '^clinic$' --cpu-profiles DIR`, with 30 laptops. The figures are samples in the server's profile, of single runs on a machine with a load
average of 300 on 32 cores. They exclude the garbage collector, which took 3.6 to 5.0 CPU s for the whole server. Wall times meant nothing under that load.

| CPU s | In the merge | Router | Pass |
|---|---|---|---|
| `1020813e`, from the earlier profile | 1.4 | | 33.6 |
| The router | 0.28 | 3.0 | 9.3 |
| A large pass reads its parents' entries at once: lookups 2.2 to 0.7. The usual record skips the verdicts: about 0.9. | 0.18 | 2.8 | 6.4 |

What remains is 6 µs for each record: two decodings, two cache misses in the filter, one in the parents' map, and `findAccess`. The router could pass its reference on and save about 1.5 CPU s, but that would be a second implementation of membership.
The router's second or so precedes the first frame, and delays a request of any other scope.

The scripts, in server CPU seconds unless stated:

| Shape | `1020813e` | Now | Its control now |
|---|---|---|---|
| A sync after a transfer, beside 100,000 `delete` conflicts elsewhere | 6.0 | 0.030 | 0.023 |
| A sync of 300,000 rows after `CREATE VIEW` | 2.4 | 0.02 | 0.01 |
| 47 scopes after `CREATE TABLE` | 5.7 | 0.1 | 0.4 |
| 10,000 new `delete` conflicts under 100 scopes | 25 | 2.8 | 2.9 |
| 20,000 updates of a shared table under 100 scopes | 13.7; 204 MB | 0.8; 9 MB | 1.5; 11 MB |
| A small scope's sync after 530,000 updates elsewhere | 1.0 | 1.1 | 1.0 |
| A transfer beside a link table of 2,000,000 rows | 0.21 | 0.013 | 0.010 |
| `restore` of one patient among 2,000,000 rows, against a revert | 70 times | 0.8 times | |

**The bulk write's script passes by its ratio, but its control got worse:** 0.09 CPU s on `1020813e`, where the write itself paid for the marks. The small scope's sync now overlaps the routing of those 520,000 records, and
waits for it: 0.3 s in all. It decides none of them. Routing an update without decoding it, if it writes no column of the owner, lowered that from 1.4 to 1.0 CPU s; the machine's load fell between the two runs too, and the profiles above precede that change.
The link table's script failed once, with 0.150 CPU s. Two repeats gave 0.010 and 0.013, and a profile showed compactions and the upkeep of the lookup caches after the script had found the server idle.

## Restore

`restore` must work without scopes, so it cannot use the owner index. A deletion's commit lists every child that it removed, so the log serves as the index while the commit, or its list of pruned rows, is there. A row with several deletions, a table with
copied rows, a key update of format 3, and more than 32 deletions in one call keep the scan. A temporary check compared both ways in 130 cases of the conflict tests and the simulator, and found no difference. `gc` still scans.

## What went wrong

- **Earlier changes stopped at a reference to the shared list.** One edited drug between two laptops' cursors then kept them from sharing a download. An existing test caught it.
- **A pass asked for a replay only if its keys were new in the filter.** The router can add such a key during the pass, after it has missed an earlier write of that row's child. Reading found this; 200 random histories had not,
  because their passes never overlapped a write. `TestRandomPasses` now pauses and fails them.
- **A pinned row was lost when a copy replaced the root table.** A new table needs no whole pass, and the pins' hash lacked the table. An existing script caught it; no random history migrated the root.
- **A separated row missed its return** to a scope when a deletion superseded its late transfer. The router looked only for the scopes that held it, where the old marks went to all. `VerifyIndex` found this in 1 of about 1,100 histories of `TestRandomHistories`.
  Other cases that used to mark every scope are the likeliest place for a further miss.
- **Every write without a commit invalidated the copies,** the log's own maintenance included. Only merge jobs do now.
- **The state had the tips of all 3,100 nodes,** and a connected laptop makes its server write it once a second. It now has those of the scope's nodes.
- **"Collection changes no decision" is not quite true,** which `VerifyIndex` showed in 6 of 370 histories. If a table has lacked its owner key, a former parent's fingerprint has the clock of its deletion, which collection replaces by a checksum.
  And a deletion from a time when its table was shared has its owner only in the tombstone. Collection marks nothing, as before, so a laptop keeps the earlier decision until the record is written again. In one history the server's selection of a hidden row
  differed afterwards; that the clock caused it is inferred, not traced. `VerifyIndex` allows the two differences at the collected key, and `TestRandomPasses` does not collect after a table has lost its owner key.

## Not done

- In seed 2009 of `TestRandomHistories`, the index and the records are right, but the laptop's `delete` conflict of a moved row has its present key, and `ScanConflicts` expects none. It is not traced.
- A changed or dropped column makes each scope decide that whole table, although only records with concurrent versions can differ.
- The filter has 16 to 32 bytes for each held record, and a start reads all entries. Only parents' keys would be needed if the fold also reported each record's previous reference.
- A first build and a whole copy are not streamed.
