# `UNION ALL` ignored the `COLLATE` of another query

Found by the tester of the last fixes, a model. Three queries failed with error 1267, although the first had `COLLATE`.

**Cause.** The new check of `UNION ALL` saw two operands at a time, and the first two queries together no longer counted as having the clause.

**Fix.** The check is undone, so existing views work again, and [the older bug](union-all-accepts-mixed-collations.md) is open.

**Test.** `TestUnionAllTakesTheCollateClauseOfAnyQuery`.

**Cost.** `UNION ALL` accepts a mix that MariaDB refuses.
