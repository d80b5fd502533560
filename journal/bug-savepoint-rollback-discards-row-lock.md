# `ROLLBACK TO` discarded row locks

The clients tester, a model, found it on running nodes. After `SAVEPOINT`, `SELECT ... FOR UPDATE` and `ROLLBACK TO`, a write based on that read committed although another session had changed the row.

**Cause.** Locks are entries of the write set, which the rollback replaces.

**Fix.** `RestoreLocks` copies them from the discarded write set.

**Cost.** If rows were locked after the savepoint, `ROLLBACK TO` takes time in proportion to all locks of the transaction. It was not timed.

**Test.** `TestRollbackToSavepointKeepsRowLocks`.
