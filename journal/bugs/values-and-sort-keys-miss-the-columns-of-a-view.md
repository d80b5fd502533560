# `VALUES` and `ORDER BY` missed the columns of a written view

The statements tester, a model, noted both. In `INSERT INTO view SET a = 'x', b = a`, the second `a` was the table's column of that name, even one that the view omits.
`DELETE FROM view ORDER BY constant_column, id DESC LIMIT 1` deleted another row, because the substituted integer became a position.

The rewrite now maps the names in `VALUES`, and omits a sort key that is a constant column. `TestValuesAndSortKeysNameColumnsOfWrittenView` in internal/sql/engine shows it. The fix has no cost.
