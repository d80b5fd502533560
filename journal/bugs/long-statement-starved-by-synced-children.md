# A long statement never finished while sync brought children of its rows

The fault tester, a model, found it. `DELETE` of 100,000 parents ran eight times and failed with error 1213.

**Cause.** A long statement merges with synced edits of its rows, but its commit still refuses a broken constraint, and it never held back sync.

**Fix.** After four lost races it holds back sync, as a short statement does. Its cascades then reach every child that has arrived, and later ones open conflicts.

**Test.** `TestLongStatementExcludesSyncThatKeepsBreakingItsConstraints` in internal/sql/engine.

**Cost.** The node merges nothing during that run.
