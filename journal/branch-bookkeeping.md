# What a branch remembers

## Problem

A merge must know the branch's net change since its last merge, and which versions on the node that change may replace.
It must survive a crash at any point, and cannot rely on the node's history, which `gc` removes.

## The net change

A branch is a checkpoint of the store and is never collected, so its rows' histories are complete. Rewinding a row past the
unmerged commits gives its earlier state. The same rewind serves `diff`. Keeping a second checkpoint as the base would
have meant comparing two databases, and one more checkpoint per merge.

The position lives in a replicated setting inside the merge's commit, and nowhere in the branch: two stores cannot be
updated atomically. A commit cannot name its own ID, but the store knows which commit wrote a setting.

## What a cell expects

My first plan was to map each branch commit to the merge that carried it. It fails on paper: a cell that goes X, Y, X
between merges is not written, yet its branch version would map to that merge, and the next change would conflict with
the untouched base. The rule needs no map. A version on the node is expected if one of this branch's merges wrote it, or if
the branch holds its commit and has superseded it.

## Refresh

| Option | Outcome |
|---|---|
| Apply the node's newer commits to the branch | Not built. `gc` can have pruned them, and earlier merges would arrive as duplicates of the branch's own versions. |
| Refuse while there is unmerged work | Not built. That is when a refresh is needed. |
| Take a new checkpoint, and merge the unmerged work into it | Chosen. Replacing the manifest is the commit point. |

An overlap becomes a pending version on the branch, which shows the node's value. A merge by shown values would then
drop the branch's value without a trace, so a merge carries versions, pending ones included.

## Schema changes

Planning the branch's DDL again on the node can give a table another ID, and fails if its name is taken. The merge instead
carries the changes as they were planned, and replay treats them like a peer's.

One gap remains. A drop on the branch should cover the rows of its earlier merges, but a coverage cannot name one commit
without its predecessors. A small merge that follows an unseen local write to the same table or column in its epoch is left out, and its rows then
appear as `schema` conflicts when the drop merges. No data is lost.

## Speed

At 3,000,000 rows, `GOMAXPROCS=4`, 300 edits/s, on a 32-core machine whose load average from other work was 45 to 80; means of three:

| | Time, ms | Longest edit wait, ms |
|---|---|---|
| Create | 33, 36, 19 | 35, 58, 25 |
| Merge of 100,000 rows, 5,000 overlapping | 1,057, 1,095, 905 | 184, 207, 246 |
| The same merge, run without the benchmark before it | 771 | 56 |

A merge uses 1.4 s of CPU, and about 40% of that is Pebble seeks on the two stores. In the last run the edits waited 29 ms in total for
locks and 1.7 s for fsync. Create does not open the new store, because that replays the copied write-ahead log.
