# A column's drop lost an edit after an upsert had copied the column

A tester, a model, found it on a running node. `INSERT INTO t ... SELECT ... FROM t ON DUPLICATE KEY UPDATE`, or `REPLACE ... SELECT`, filled an added column from an old one. A user edited the old one, and its drop opened no conflict.

**Cause.** An insert was recorded only as a copy into another table, and a column copy only for `UPDATE`.

**Fix.** Such a statement records a copy for each added column whose value can depend on an older column.

**Cost.** If the query has a derived table, a union or a grouping, each column that it reads counts as a source, so a drop of one can list later edits needlessly.

**Tests.** `TestDropListsTheEditThatAnUpsertOfTheSameTableMissed` and `drop_loses_edit_after_column_copy_by_upsert.py`.
