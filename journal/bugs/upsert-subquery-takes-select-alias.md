# A subquery of an upsert took an alias for a column

Found by the SQL tester, a model. It is [an earlier bug](upsert-takes-select-alias-for-column.md) inside a subquery. A column that the `SELECT` omits failed there with error 1054.

**Cause.** Only the library's builder knows whether a name belongs to the subquery's own tables, and it resolved the others among the selected columns.

**Fix.** `addOuterScopes` binds the subquery inside derived tables that have a column for each of its names. `removeOuterScopes` resolves the names that reached those tables like any outside a subquery.

**Cost.** Such a subquery is bound inside one more query for each qualifier. It was not timed.

**Test.** `TestUpsertSubqueryReadsColumnsOfItsStatement` and `TestUpsertSubqueryNeedsSelectForColumnOfItsTable`.
