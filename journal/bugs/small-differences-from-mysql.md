# Three small differences from MySQL 8.4

**Found by** testers, both models, as leads.

| Symptom | Cause | Fix |
|---|---|---|
| A number was stored in a `JSON` column, and a date gave error 1105 | The library converts any value | Error 3140, as in MySQL. MariaDB, whose `JSON` is text, accepts a number. |
| `ELT` of bytes that are no UTF-8 gave error 1105 | The library converts its result to text | With a binary argument it is a `CASE` |
| `SELECT DISTINCT` with `MATCH` was not sorted by relevance | It was excluded from the implicit order | It has that order |

**Not fixed.** `KILL` does not end a slow generated column in a scan. An attempt gave the scan's `merge.ValueReader` the statement's context, through `Projection.Cancellation`.
Its test, which added such a column to a table with one row and then queried it, did not end within nine minutes, for a reason that was not traced.

**Test.** `stored_expression_rules_test.go` in internal/sql/engine.
