# A random sample was drawn for each row

The syntax tester, a model, found it on running nodes. `IN (SELECT ... FROM (... ORDER BY RAND() LIMIT 5) q)` changed 1 to 11 rows.

**Cause.** The fix that evaluates a random subquery for each row also searched its derived tables.

**Fix.** The search stops at a derived table. One under `=` or a correlated `EXISTS` needed [another fix](random-table-is-drawn-in-each-subquery-run.md).

**Test.** `TestRandomSampleIsDrawnOnce`.

**Cost.** Not measured.
