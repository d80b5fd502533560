# CREATE TABLE ... LIKE omitted constraints

The SQL tester, a model, found it. With a `VIRTUAL` column in the source, the copy had no index, `UNIQUE` key or check.

The library wraps such a table and finds nothing on the wrapper. `LIKE` now copies the catalog's definition, prefix lengths included, and no declared table is wrapped.

`TestCreateTableLikeCopiesWholeDefinition` shows it. No cost was measured.
