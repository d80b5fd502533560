# A repeated `LAST_INSERT_ID(expression)` was reported as 0

The clients tester, a model, found it on running nodes. Three counters that `SET n = LAST_INSERT_ID(n + 1)` each raised to 5 had the insert IDs 5, 0 and 0.

**Cause.** The session inferred the call from a change of the connection's value.

**Fix.** The evaluation of the argument sets a flag. A trigger restores it, as it does the value.

**Cost.** None known.

**Test.** `TestRepeatedAssignedInsertIDIsReported`.
