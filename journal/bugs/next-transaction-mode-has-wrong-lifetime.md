# With autocommit, the mode of `SET TRANSACTION` ends at the wrong statement

The SQL tester, a model, found it on running nodes.

**Cause,** from reading the code. Neither a query nor `SET SESSION TRANSACTION` clears `explicit.accessMode`, and a refused write does.

**Fix.** A read of a table and a new session mode end it, and a refused write does not. MySQL 8.4 also ends it at `SHOW TABLES`, which reads its dictionary.

**Test.** `TestNextAccessModeEndsWithAutocommitRead`.
