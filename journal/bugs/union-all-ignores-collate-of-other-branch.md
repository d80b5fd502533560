# `UNION ALL` ignored the `COLLATE` of another query

Found by the tester of the last fixes, a model. Three queries failed with error 1267, although the first had `COLLATE`.

**Cause.** The new check of `UNION ALL` saw two operands at a time, and the first two queries together no longer counted as having the clause.

**Fix.** The check was undone, and [returned with two exemptions](union-all-accepts-mixed-collations.md).

**Test.** `TestUnionAllTakesTheCollateClauseOfAnyQuery`.
