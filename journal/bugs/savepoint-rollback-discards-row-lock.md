# `ROLLBACK TO` discarded row locks

The clients tester, a model, found it on running nodes. After `SAVEPOINT`, `SELECT ... FOR UPDATE` and `ROLLBACK TO`, a write based on that read committed although another session had changed the row.

**Cause.** Locks are entries of the write set, which the rollback replaces.

**Fix.** `RestoreLocks` copies them from the discarded write set.

**Cost.** A kept lock still binds the transaction to its branch, so a write to another fails with error 1235. See also `savepoint-rollback-scans-all-locks.md`.

**Test.** `TestRollbackToSavepointKeepsRowLocks`.
