# AS OF and the change feed: computed on reading

## Problem

Both need each earlier state of one node, and may not slow down a returning laptop's merge. Rows already hold their superseded versions
(prior-values.md), but nothing recorded which commits a node had applied together, or exactly when.

## Options

Only the last was built, so the others have no measurements.

1. **Store each change's rows.** Reading is trivial, but every merge writes each changed row twice more.
2. **Rewind rows, and store each removed index entry.** Every lookup is fast, but every merge writes more keys.
3. **Rewind rows, and derive removed index entries at the first lookup.** A write stores one small record. The first lookup of a state
   costs up to one table scan.

## Decision

Option 3. Each version gets the ordinals of the writes that added and first superseded it. AS OF selects one ordinal, and the feed compares two.

The first guess was that a row's history suffices. It lacks three things, which writes now store as notes:

- which other records' rows held a key, once a forwarding has lost them;
- which rows were suppressed;
- that a collected commit had superseded a version. Collection moves the value into the record of a concurrent, retained commit, so the
  version would seem to live until that one.

A scope's download replaces history, so a scoped node uses option 1, and only for 7 days after it has issued a cursor.

A commit inside a merge names the state after the merge, because the node never showed a prefix of it.

go-mysql-server's `VersionedDatabase` is unused: it resolves a view by its present definition. Package `asof` rewrites the statement instead.

## What the checks found

A script ran random edits, key updates, schema changes, reverts, resolutions, branch merges, syncs, `gc`, kills and restores on four processes (one encrypted, one scoped).
After each step it compared `AS OF` by commit, time and index with recorded tables, and applied the feed to a recorded copy. A run has 9,000 to 20,000 queries.

| Fault | Cause | Change |
|---|---|---|
| A superseded value came back after a partial `gc`, in 1 run of about 20 | Collection computed its notes on the view's state, which discards them. The simulator compared one earlier state a step, so it rarely met the case. | The notes are stored. The simulator compares every retained state after a collection. |
| An index lookup missed rows after a column became a `sum` | The present entry was computed under the earlier definition, which has no terms. | Each side has its own definition. |
| A trigger with `AS OF` was accepted, and then failed each insert | Bodies have their own parser. | It is refused at `CREATE`. |
| `AS OF NOW()` was hours off under another `time_zone` | The local time was read as UTC. | The expression is computed in UTC. |
| Conflicts differed between nodes | Their commits had arrival times. | They have none. |

The script's first 40 runs passed for a wrong reason: its HTTP requests had no token, so it never synced, resolved or collected. Counting the outcomes of each kind of step showed that.

## Measurements

CPU times, on a machine with a load of about 100 on 32 cores.

`meshbench return --scale 0.05`, alternately: the server took 0.46, 0.62 and 0.41 s without the arrival log, and 0.41, 0.50 and 0.46 s with it. The laptop took
0.55, 0.59 and 0.58 s, and 0.61, 0.54 and 0.53 s. The difference is below the noise.

The worst gap was the first index lookup of each state, since a date picker asks for a new state each time.

| Change | Case | Before | After |
|---|---|---|---|
| Find once, for all states, the rows that have ever lost an index entry | One patient in 30 tables of 3,000,000 rows, at another state 1,000,000 operations ago | 1.9 s | 0.4 s |
| Skip the logged operations that write no indexed column | One lookup in 1,500,000 rows, before an update of 30,000 | 0.25 s | 0.03 s |

The first version of that list looked only at the superseded versions of the oldest state. It missed a row that was inserted, deleted and inserted again later, which the simulator caught.

The goal of 50 ms is met from a state's second lookup on, and by the first only if few rows have changed. After a start, 1,000,000 later operations still cost a scan of each table, 2 s in all.
Only option 2 removes that. It was not built, so its cost to a merge is unknown.

Reading a row decodes its whole retained history: a waiting client got a change after 1.2 ms, or 12.5 ms for a row with 24,000 versions.

With four clients that did not read their pages, a write took 1.2 ms, against 1.35 ms without them. A scoped node with 200,000 rows is the exception:
a small download took 6 ms without a reader and 83 ms with one, under the write lock, because it compares both states whole.
