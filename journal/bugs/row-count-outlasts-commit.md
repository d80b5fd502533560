# `ROW_COUNT()` kept its value after `COMMIT`

The clients tester, a model, saw it on a running node. It also kept its value after `SAVEPOINT`, `LOCK TABLES` or a failed statement, and was -1 after `SET`,
`USE` or `CALL`.

**Cause.** Only the execution of a plan set it, and go-mysql-server takes most plans for queries.

**Fix.** `sendResult` sets it to the row count of the OK, or to -1 after an error or a result set, as in MySQL 8.4. Transaction control sets 0 inside a
procedure too. A statement that fails to parse still leaves it unchanged.

**Cost.** None.

**Test.** `TestRowCountDescribesThePreviousStatement`.
