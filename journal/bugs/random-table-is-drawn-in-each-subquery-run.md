# A derived table with `RAND()` was drawn again for each row

The fix of [the random sample](random-sample-is-drawn-for-each-row.md) left it open. Against MariaDB, a correlated `EXISTS` over a sample of 50 rows matched 52 and 53 rows, and `id = (SELECT ...)` over a sample of one matched none.

**Cause.** A correlated subquery runs its whole plan for each outer row, and the planner copies a subquery under `=`.

**Fix.** After analysis, each uncorrelated derived table, view or common table expression with a random function gets a node that computes its rows once. The copies share those rows. A random function in a nested scalar subquery now counts too.

**Test.** `TestRandomTableIsComputedOnce`.

**Cost.** In a statement with a join or subquery, such a table is computed whole, even under an outer `LIMIT`, and counts against the statement's memory. Speed was not measured.
