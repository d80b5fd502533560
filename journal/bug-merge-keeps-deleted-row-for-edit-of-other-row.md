# A merge keeps a deleted row for another row's key update (open)

The rules tester, a model, found it on running nodes. Format 2's release deletes the row, so a fix of key updates caused it. That fix stays, because it had hidden live rows.

**Cause.** Probably, a pending removal at the reused key is taken for that of the row which moved there.

**Fix.** None was tried.

**Test.** `merge_keeps_deleted_row_for_edit_of_other_row.py`, expected to fail.
