# Reverting a move of rows returns a deleted row (open)

Found by the SQL tester, a model. A merge copied rows to a new table and deleted them from the old one. After a deletion in the new table, its revert returns that row with no conflict.

**Cause.** [The refusal](bug-merge-revert-returns-row-deleted-from-copy.md) needs a source that was dropped.

**Not tried.** It could also cover a source from which the reverted commits deleted rows, but it already refuses unrelated tables.

**Test.** `move_revert_returns_deleted_row.py`, expected to fail.
