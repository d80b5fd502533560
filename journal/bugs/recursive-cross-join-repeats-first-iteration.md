# A cross join in a recursive CTE repeated its first iteration

A tester, a model, found it. `SELECT 1 UNION SELECT n + 1 FROM bounds, x WHERE n + 1 <= maximum`, where `bounds` is a CTE, ended at 2.

**Cause.** The library keeps a join's hash table in the plan, even one of the working table.

**Fix.** `buildJoin` runs such a join itself, with a new hash table in each iteration.

**Cost.** None known.

**Test.** `TestCrossJoinReadsWorkingTableInEachIteration`.
