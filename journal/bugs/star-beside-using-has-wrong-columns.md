# A star beside USING had the wrong columns

The fixer of views, a model, saw that `t.*` beside `USING` started with the joined columns, so that `INSERT ... SELECT t.*` swapped values. The model that fixed it compared queries with their views, and found more:

- `*` had another order if `USING` spelled a name with a capital, repeated a column after two joins on different names, and omitted a third table's column with the common name.
- A prepared `NATURAL JOIN` kept its first common columns after an `ALTER TABLE`.
- An inner join of a `LATERAL` table by `USING` or `NATURAL` could return no rows, and that of a `JSON_TABLE` could fail.

**Cause.** The library's builder expands a star from one reordered list of the join's columns, stores the columns of `NATURAL` in the syntax tree, and makes no lateral join for `USING`.

**Fix.** `syntax.ExpandJoinedStars` gives each binding a copy of the tree in which those stars are columns, by the rules of a view. It learns each table's columns from a first binding.
`markLateralJoin` corrects the join. Sorting the built projection would be too late, because enclosing queries have taken its columns by position.

**Cost.** Such a statement is bound twice unless its plan is cached, and the tree of any other uncached statement is walked once more; not measured.

**Tests.** `joined_stars_test.go` and `viewQueries` in internal/sql/engine, `test/mysql/testdata/reports.sql`, and `fixed/qualified_star_puts_using_column_first.py`.

**Regression.** The statements tester, a model, found error 1052 for a star with a column that has no unique qualified name. A table whose name another's alias repeats now gets its database
(`TestJoinedStarTakesAliasThatEqualsTableOfOtherDatabase`). It stays open (`open/sql_results`) for a column of that alias which the table has too, and for two equal names in a derived table. Both need references by position,
which were not attempted. Leaving such a star to the plan builder would return its swapped values.
