# A migration ended a unique or check conflict, and lost the constraint

The migrations tester, a model, noted it. A `UNIQUE` index that was dropped and added again beside an open conflict failed with 1062 and stayed dropped, so the conflict was gone. A check did the same.

**Cause.** Only [foreign keys](migration-with-open-conflict-loses-foreign-key.md) had a rule for rows that broke the constraint before its drop.

**Fix.** The rows whose columns have not changed since the drop of an equal constraint are in conflicts again, and do not refuse the addition. A later break still does.

**Cost.** Such an addition scans the table once more, or twice for an index.

**Test.** `TestConstraintThatIsAddedAgainKeepsItsConflicts`.
