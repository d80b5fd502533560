# A `FLOAT(M,D)` missed rows in a subquery or view

Found by the clients tester, a model. `NOT IN (SELECT ...)` deleted a row that `=` matched, and a view's `weight * 3` did not equal `3.3`.

**Cause.** `IN` with a subquery and `NULLIF` ignored the scale. A view's computed column was taken for a stored one, which needs no rounding.

**Fix.** Both operators use the scale, and the planner records which columns of a view are stored ones.

**Test.** `TestFloatsAreComparedToTheGreaterScale`.

**Cost.** Such an `IN` hashes the subquery's values, and no longer becomes a join; not measured.
