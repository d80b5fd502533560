# A repeated copy migration showed a deleted row

A model that compared the manual with the requirements found it. A clinic deleted a row, and both it and a stale laptop then copied the table and dropped the
original. The laptop's copy of the row was shown.

**Cause.** A copy is an ordinary insert into another table. Only the dropped table had a conflict.

**Fix.** [Three earlier rules](../drops-and-erasure.md) hid the copy for good, and each lost legitimate rows. This one is narrower, and keeps the row in
a `delete` conflict. If several nodes created a table and then dropped one with the same key and most of the same columns, a row that only inserts made
between those two statements is suppressed while its key has a deletion in the old table that the drop had not seen. It uses the pass that hides [a
moved row](key-update-shows-deleted-row.md). It remains open if only the stale node migrates, which cannot be told from archiving;
if the keys are converted; and if the old table stays.

**Test.** `internal/testing/sim/testdata/copy_migrations`.

**Cost.** It is part of semantics version 3. A new row that is inserted during such a migration, under a key deleted from the old table, is hidden in
a conflict too. Speed was not measured.

**Later.** With [marks on copies and deletions](sync-before-drop-returns-deleted-row.md), the row is hidden also if only the stale node migrates. Its commits are those of
an archive that a node makes, before it drops the table, while another purges that. So the archive's scenario now expects the purged row in a `delete` conflict: the archive would lack it too had the purge come first, and `restore` shows it.

A reviewer, a model, who did not write the change, confirmed that expectation, because the old one showed a deleted row after a late sync, and the new one requires
its value in a conflict.
