# The reference and the simulator

## Problem

The store's own tests compare nodes with each other and run `verify`, which recomputes conflicts with the same code
that maintains them. A rule that is wrong everywhere passes both. The parts were also tested one by one: no test
reverted a resolution on a restored disk in the middle of a state sync.

## Design

**A reference without order.** A row's versions are all writes minus all superseded references, a set difference over
the whole commit set. Conflicts come from full scans, with no index. The reference also builds the operations that a
transaction should make, so it checks the writer: the commit must equal them, a refusal must correspond to a break that
the reference opens, and the written values must read back. It shares the commit format, key encoding and schema
replay with the product, so it cannot find faults in those. It does not compute reverts, branch merges or resolutions:
a second copy of those rules would repeat their reasoning. Properties check them instead: no later edit is displaced,
each prior or branch value is held afterwards, an immediate revert is exact, and a resolved conflict is closed.

**Check after every step**, not only at the end. That is a quarter of the run time, and a failure then points at the
last lines of its trace. No shrinker was needed: filtering the trace by the failing row explained each failure.

**Few values.** Five integers and six strings make overlaps the normal case. Each history draws its own weights for
the actions, some of them zero, and each node its own batch limits, so three rows take the ingestion path.

**One goroutine.** Running a protocol task and completing it are separate events, and a hook makes local commits
inside merge jobs. 150 seeds run twice gave identical traces. Power loss inside an operation is left to a separate
exhaustive test, because Pebble's background writes make the n-th file operation nondeterministic.

## Faults found

| Found by | Fault | Fix |
|---|---|---|
| Delivery order, 5 of 200 seeds | Giving an indexed column `mesh:merge=max` changes which concurrent value it shows, but kept the old index entries. Unique conflicts were wrong and valid writes refused. | The option is part of the index's storage ID. |
| Delivery order, 1 of 1,500 | A large commit compared the *number* of conflicts before and after replaying concurrent commits. It could orphan one row if it gave another its parent. | It compares them by key. |
| Power loss during recovery | Pebble creates a new manifest and the marker that names it before one directory sync. With only the marker persisted, the store never opened again. | The store syncs the directory before each marker change. |
| Simulator, 1 of 300 | Reverting the revert of a `keep` left the reopened `delete` conflict open. | Every written presence version is examined, not only the highest. |
| Simulator, about 1 of 400 | A revert that repeats a deletion did not lock the row, and hid a local insert made meanwhile. | It locks each row that it writes a deletion to. |
| Scenario script | Any version written by a resolution counted as accepted by a drop. Two laptops that resolved their overlap thus lost the value to a concurrent `DROP COLUMN` with no conflict. | Accepting a drop is a schema change, which adds its own commit to what the drop has seen. |

The last one shows the limit of a reference: it had the same exemption, so the two agreed. Writing the expected
behaviour as a script exposed it. The alternative fix, a commit kind for acceptances, needs no table scan, but does
not say which drop a bulk resolution had seen.

The first guess was that the redo batch of an ingestion would fail under power loss. It did not: 616 crash images of
ten operations, and 27,296 images of their recoveries, all kept the promises after the manifest fix. So did 415 runs
that each failed one file operation, or ran past the last.

## Checks that were wrong

- A revert or branch merge locks only the rows that it deletes. A local commit during its merge job becomes its
  parent without having been seen, with the same result as an offline edit. The exactness checks skip such commits.
- Restoring a dropped column can turn "the column was dropped" into "the value does not fit", under one conflict ID.
  The closed-conflict check now compares the reason too.
- Undoing a restore tells the edits that the restore had seen by their clocks. An older concurrent edit of the same
  cell counts as seen, so the row is deleted and a `delete` conflict holds the edit, as if it had arrived late. Being
  exact would need the target's ancestry. The checker exempts this one case.
- The crash test hung twice in Pebble's in-memory file system, whose `Link` and `ReuseForWrite` take the clone's read
  lock twice. `storetest.WatchWrites` keeps crash images out of them.

A second review checked the first three against the merge rules. The first two are as strict as before for every case
that the rules define. In the third, the edit was made on the row before it was deleted, so undoing the restore gives
exactly the state without the restore: the deletion wins, and the conflict holds the edit.

## The long run

100,000 histories of 100 steps at commit e4ed224, seeds 1,000,000 to 1,099,999: 20 minutes on 10 cores of a busy
machine, 0.12 s a history. No promise broke. Two failed on the conflict ID case above, and pass with the corrected
check. 4,000 more histories and 1,000 delivery order tests passed at 5b6f29c.

| Path | Times | Histories |
|---|---|---|
| Merge from a link | 2,028,582 | 99,954 |
| Ingestion | 1,028,568 | 95,906 |
| Local commit during an ingestion | 515,569 | 65,462 |
| Power loss | 211,765 | 68,970 |
| Restored disk | 100,318 | 48,894 |
| Cloned disk | 92,863 | 53,383 |
| Fork in the final version vector | 82,673 | 52,417 |
| Collected tombstone | 194,969 | 44,056 |
| State sync over a link into a node with data | 68,944 | 31,895 |
| State sync over a link into an empty node | 55,855 | 37,348 |
| Message lost in a cut | 44,177 | 21,075 |
| Link timeout | 17,223 | 7,161 |
| Schema change | 353,814 | 84,278 |
| Conflict between schema changes, per state checked | 54,406 | 5,742 |
| Revert of a write | 368,702 | 85,868 |
| Revert of a revert | 91,056 | 40,938 |
| Revert of a resolution | 23,756 | 18,398 |
| Revert of a branch merge | 12,173 | 10,029 |
| Branch merge | 94,749 | 51,781 |
| Resolution in bulk | 31,111 | 23,800 |
| Rarest pair of kind and action: `restore` of a `schema` conflict | 3,560 | 3,125 |

Not exercised: group commit, log sealing, tables of more than a few rows, and the SQL engine.
The power loss test covers the first two, and the scenarios the last.

## Does it notice a broken rule?

Each row is a temporary one-line patch, against the default run.

| Patch | First failing seed | Reported by |
|---|---|---|
| Commits skip the fsync | 1 | promise 1 |
| Versions rank by arrival | 1 | promises 2, 3, 5 |
| Versions rank without priority | 3 | promises 3, 5 |
| Commits name no parents | 1 | promise 3 |
| An insert wins over a concurrent deletion | 1 | promises 3, 4, 5 |
| Competing values open no conflict | 1 | promise 5 |
| An update supersedes losing versions | 1 | the expected operations |
| State sync keeps superseded versions | 1 | promises 2, 3, 5 |
| A revert overwrites a later edit | 3 | promise 5 |
| A merge job keeps the stale writes of local commits | 3 | promise 5, `verify` |
| Recovery ignores the redo batch | power loss test | promises 1, 2, 3 |
