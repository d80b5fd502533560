# A column's drop lost an edit after an upsert had copied the column

A tester, a model, found it on a running node. `INSERT INTO t ... SELECT ... FROM t ON DUPLICATE KEY UPDATE`, or `REPLACE ... SELECT`, filled an added column from an old one. A user edited the old one, and its drop opened no conflict.

**Cause.** An insert was recorded only as a copy into another table, and a column copy only for `UPDATE`.

**Fix.** Such a statement records a copy for each added column whose value can depend on an older column.

Another tester, a model, found two faults of that fix:

| Fault | Cause | Rule now |
|---|---|---|
| A `REPLACE` of one row of totals hid a missed edit of another row. | Each unfiltered `REPLACE` counted as a complete repetition of the copy, although it can write other keys. | None does. A repeated run still carries over the edits of the rows that it writes. |
| `REPLACE INTO t SELECT * FROM t` counted as a copy of every column. | The plan has no projection. | A selected value that shows a stored column unchanged depends only on that column. |

**Open.** If any other value comes from a derived table, a union or a grouping, each column that the query reads counts as a source, so a drop of one can list later edits needlessly
(`upsert_of_totals_counts_as_column_copy.py`). Tracing each value through those was not tried.

**Open.** A `REPLACE` writes all columns of a row in one commit, which the drop takes for a write of both the old and the new value. So one that repeats the stale new value hides the missed edit
(`replace_with_stale_column_hides_missed_edit.py`), as it did before this fix. No fix was tried.
So does an insert of the stale value after a `DELETE` or `TRUNCATE` (`column_drop_omits_missed_edit_of_deleted_row.py`), which a developer, a model, saw; there was no time for it.
While the row stays deleted, the drop lists no edit of it. A revert or `restore` that returns the row opens the conflict.

**Tests.** `TestDropListsTheEditThatAnUpsertOfTheSameTableMissed`, `TestReplaceOfOtherRowsDoesNotRepeatAColumnCopy`, `TestReplaceOfAColumnByItselfIsNoCopy`,
`drop_loses_edit_after_column_copy_by_upsert.py`, `replace_from_own_table_hides_missed_edit.py` and `replace_with_star_counts_as_column_copy.py`.
