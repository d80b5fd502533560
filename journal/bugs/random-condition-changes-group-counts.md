# A random condition changed the counts of a grouped view

A tester, a model, found it after [the fix of constant random conditions](random-condition-is-constant.md). `WHERE clinic = 0 OR RAND() < 0.5` returned every group with half of its count.

**Cause.** The library moves a condition on one derived table into its query, where it ran before `GROUP BY` or `DISTINCT`.

**Fix.** `protectRandomConditions` keeps a conjunct with a random call above the derived table. Other conjuncts still move.

**Cost.** None known.

**Test.** `TestRandomConditionRunsAfterGrouping`.
