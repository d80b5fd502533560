# `COMMIT` ended the consistency of `LOCK TABLES ... READ`

The clients tester, a model, found it on running nodes. Before `UNLOCK TABLES`, the reader saw a visit without its patient.

**Cause.** A read-only transaction stands for the locks, and `COMMIT` or `ROLLBACK` ended it. In MySQL, neither releases a table lock.

**Fix.** Under those locks, both only remove the savepoints.

**Cost.** A client that omits `UNLOCK TABLES` keeps its snapshot and cannot write.

**Test.** `TestReadLockOutlastsCommitAndRollback`.
