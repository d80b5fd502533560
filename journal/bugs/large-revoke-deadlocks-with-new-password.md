# A large `REVOKE` deadlocked with `ALTER USER`

The accounts tester, a model, found it on running nodes. Sync, DDL and large writes then waited until the client disconnected.

**Cause.** [The conflict for concurrent passwords](concurrent-passwords-open-no-conflict.md) made `ALTER USER` take the merge lock before the accounts' mutex.
A record above 256 KiB took them in the other order.

**Fix.** Account statements queue on a lock of their own before any other, and commit without the mutex.

**Test.** `TestAccountStatementCommitsWithoutTheMutex`. The tester's script passed on running nodes.

**Cost.** `REVOKE` and `DROP USER` wait behind an `ALTER USER` that waits for a merge or for DDL. A tester of the fix, a model, measured 14 s beside a long DDL statement, against 0.00 s before.
