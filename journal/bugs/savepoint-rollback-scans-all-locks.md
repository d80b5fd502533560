# `ROLLBACK TO` scanned all locks, and kept those of undone updates

The SQL tester, a model, found both on a running node. A loop of `SAVEPOINT`, `FOR UPDATE` and `ROLLBACK TO` took quadratic time.
An undone `UPDATE t SET n = n` could make `COMMIT` fail with error 1213.

**Cause.** `RestoreLocks` could tell neither which locks were new nor which came from reads.

**Fix.** `LockForRead` logs its locks in the write set. `RestoreLocks` replays the entries after the savepoint, which then includes them.

**Cost.** A locking read adds two entries per row to the write set instead of one.

**Tests.** `TestRollbackToSavepointReadsOnlyNewLocks`, `TestRollbackToSavepointReleasesLockOfUnchangedRow`.
