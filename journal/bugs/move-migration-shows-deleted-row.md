# A migration that emptied the old table showed a deleted row

A tester, a model, found it on running nodes. The row was shown in the new table, beside a conflict on the old one.

**Cause.** It was the cost of [no longer hiding every moved row](repeated-move-migration-hides-all-rows.md), which was worse: a deletion after the copy
exempted the row, although an earlier one existed too.

**Fix.** Each deletion [records whether its author had a copy](sync-before-drop-returns-deleted-row.md), and one that had not even the new table hides the row.

**Test.** `TestCopyMigrationOrders`.

**Cost.** That of the marks. The row is still shown if the deleting node already had the new table, since its `DELETE` can then be the migration's own: two nodes that each copy a part and
empty the old table write the same marks. `deletion_before_own_copy_shows_moved_row.py` is expected to fail.

**State under format 5.** A model ran the removed script `deletion_before_own_copy_shows_moved_row.py` again, and the fault no longer shows.
