# A drop hid the writes that its copy had missed

The migrations and siblings testers, both models, found it. An edit, insert or deletion that arrived between a migration's copy and its drop was in no table and no conflict, for tables and for columns.
So was a deleted row's edit that another node restored meanwhile. The copy of a child of a reused key belonged to the new patient, and the drop closed the original's conflict.

**Cause.** A drop covered every version that its node held, although only the copy's snapshot was migrated. It kept only the conflicts that hold a value.

**Fix.** A statement that can be a copy stores the version vector that it read in a replicated setting, so the drop can run on another node, after a restart or after a branch's merge. Package `schemachange` leaves
out of the drop's coverage each later write that the target lacks. It infers an application's copy from the rows. The drop writes again the rows whose conflict it would end. No merge rule changes.

**Rejected.**

| Rule | Counterexample |
|---|---|
| Keep the snapshot of the last copy | A migration in batches: an edit of the first batch precedes the last. The first snapshot stands until a statement reads every row. |
| List every write after that snapshot | A catch-up by `REPLACE`, or writing both columns, then lists rows that are correct. Values and commits are compared instead. |
| Match rows by the name of the key column | `SELECT id + 1` hid a missed deletion, since the new table lacked that `id`. Only a key that is copied unchanged matches. |
| Let a branch's merge infer the missed commits from clocks | A repaired branch has other uncovered commits, which became conflicts. The drop names them as `Missed`. |
| Keep every `foreign_key` conflict | Loading a dump drops parents before their children. Only a child whose value has another row is kept. |

The core tester, a model, then found these faults of the first version. Each has a script in `test/knownbugs/testdata/fixed`.

| Fault | Rule now |
|---|---|
| A backup just before the drop, or a reverted copy, replaced the migration's snapshot. | Only a copy to the same target repeats one, and a reverted record does not count. |
| A column that was moved in key ranges, or with all others, was no copy. | Both are, unless the target has the source's column names. |
| A row that had taken a deleted row's key passed for its copy. | Its values must be equal too. |
| One set flag made a column the copy of another. | Half of the rows must be filled. |
| A write of both columns was listed once the new one was edited again. | The target's history counts. |
| Rows that were moved to a table with other rows were listed. | The deletions are compared with the rows that the target has gained. |

**Cost.** One setting of about 30 bytes a node for each kind of copy, and a commit even if the copy has no row. A drop scans the source and the target again for each copy. A coverage is a prefix of each epoch, so the writes that follow a missed
one in its epoch are listed too. Dropping a table lists what has changed since its backup.

[More shapes](drop-misses-indirect-copies.md) followed.

**Tests.** `TestRandomMigrations`, `TestDropListsTheWritesThatItsCopyMissed`, `TestDropListsTheWritesThatACopyOnABranchMissed`, `TestDropKeepsTheEditOfARestoredRowInAConflict`, `TestDropKeepsTheChildOfAReusedKeyInAConflict`.
