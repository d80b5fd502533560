# A subquery of an upsert takes an alias for a column (open)

Found by the SQL tester, a model. It is [the fixed bug](bug-upsert-takes-select-alias-for-column.md) inside a subquery.

**Cause.** Only the library's builder knows whether a name belongs to the subquery's own tables, so it cannot be resolved later.

**Not tried.** Refusing each name that equals an alias would also refuse valid statements.

**Test.** `upsert_subquery_takes_select_alias.py`, expected to fail.
