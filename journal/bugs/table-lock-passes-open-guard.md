# A session under `LOCK TABLES` passes an open transaction's guard

**Found by** reading the fix of [guards on another table](guards-on-another-table-both-pass.md). The tester of locks, a model, then saw `MAX(n) + 1` repeat 2 of 346 numbers beside such a session.

**Cause.** The holder of a `WRITE` lock takes no row locks, since their owners wait for it at their commit. MySQL instead makes `LOCK TABLES` wait for each open transaction that has used the table.

**Fix.** A commit also shares the lock of each table that its transaction has read under row locks, and fails with 1213 if a `WRITE` lock has been held on one since.

**Cost.** That error also comes if the holder changed other rows. An autocommit statement is repeated without it.

**Test.** `TestTableLockCannotChangeTheInputsOfAnOpenTransaction`.
