# A condition evaluated `RAND()` once

A tester, a model, found it in a join's `ON`. A comparison with MySQL showed it in `WHERE` too: `DELETE FROM t WHERE RAND() < 0.5` deleted all rows or none.

**Cause.** go-mysql-server folds each expression without a column or parameter into a literal, or into an index range.

**Fix.** `deferredRandomCall` hides the call during folding, and `hideRandomCondition` keeps its conjunct out of ranges and join keys.

**Failed attempt.** With only that, `id IN (SELECT id FROM t WHERE RAND() < 0.5)` scanned `t` for each row, in 12 s for 5,000 rows. `cacheRandomSample` prevents that.

**Cost.** `id = FLOOR(RAND() * 100)` scans the table, and a scalar subquery with a random condition runs for each outer row, both as in MySQL.

**Later fixes.** `singleEvaluation` gives a random operand one value in every operator that is expanded into several comparisons. The uses of a CTE share one result. They are
recognized by the column IDs inside its query, since equal text can be two derived tables. `RAND(seed)` has MySQL's sequence.

**Test.** `internal/sql/engine/random_conditions_test.go`.
