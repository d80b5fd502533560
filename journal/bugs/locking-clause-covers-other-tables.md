# A locking clause covered the wrong tables

The statements tester, a model, found that an outer `SKIP LOCKED` hid a locked allergy from `NOT EXISTS`, and that a subquery's made its `UPDATE` skip a row.
`OF` a view or common table expression locked nothing, nor did a clause in `CREATE TEMPORARY TABLE ... AS SELECT` or in an argument of `CALL`.

**Cause.** All clauses of a statement were merged into one, which scans matched by the table's name. `sqlparser.Walk`, which found them, skips some operands.

**Fix.** The binder carries each clause into the plan, and attaches it to the tables below its own `FROM`. Such an argument of `CALL` runs as a query of its own.

**Cost.** An outer clause no longer locks the tables of a subquery, as in MySQL. A `SKIP LOCKED` that reaches no table, and a clause in the query of a new permanent table,
fail with error 1235. The clauses are found by reflection, in each statement.

**Tests.** `TestLockingClauseCoversItsOwnTables` and `TestSkipLockedOmitsOnlyRowsOfItsOwnTables` in internal/sql/engine.
