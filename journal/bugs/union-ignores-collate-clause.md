# `UNION` ignored `COLLATE` on one side

The syntax tester, a model, found it on running nodes. It failed with 1267, whose message recommends that clause.

**Cause.** The new check of collations took every result but a literal for a column.

**Fix.** A result with `COLLATE` keeps its coercibility.

**Test.** `TestUnionTakesCollateClauseOfOneSide`.

**Cost.** Not measured.
