# A dump omitted the column list of a view

The clients tester, a model, found it. After a load, `SELECT name` read another column.

The library prints only the view's query. `SHOW CREATE VIEW` now takes the list from the stored statement.

`TestShownViewCreatesTheSameView` shows it. No cost was measured.
