# A revert returns a row that was deleted from a converted copy (open)

A reviewer, a model, showed it on running nodes. An application copied a table into an existing one, converted most values, and dropped the source. After a deletion from the copy,
the revert of that merge returns the original, with no conflict.

**Cause.** Plain inserts have no copy marks, and the values do not match. [Column names](bug-merge-revert-refused-for-unrelated-deletion.md) count only if the reverted commits created the table
and dropped its source.

**Fix.** None was tried. Counting the names of existing tables too would refuse more reverts that copied nothing.

**Test.** `merge_revert_returns_row_deleted_from_converted_copy.py`, expected to fail.
