# `READ ONLY` was ignored after `PREPARE` or under `READ` locks

The SQL tester, a model, found it on a running node. A write succeeded where MySQL gives error 1792.

**Cause.** The snapshots of a `PREPARE` without autocommit and of `LOCK TABLES ... READ` counted as open transactions, whose access mode is fixed.

**Fix.** `PREPARE` releases a snapshot that it took. Under `READ` locks, `hasOpenTransaction` is false and `accessMode` is that of the next transaction.
So `COMMIT AND CHAIN` under them no longer starts a read-only transaction. As in MySQL 8.4, a statement that fails during planning opens no
transaction, and `BEGIN` inherits `READ ONLY` from a transaction that had no `BEGIN`.

**Cost.** None known.

**Tests.** `TestPlanningErrorOpensNoTransaction`, `TestAccessModeAppliesAfterPrepareAndReadLocks`.
