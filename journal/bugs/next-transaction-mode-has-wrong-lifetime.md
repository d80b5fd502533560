# With autocommit, the mode of `SET TRANSACTION` ends at the wrong statement

The SQL tester, a model, found it on running nodes.

**Cause,** from reading the code. Neither a query nor `SET SESSION TRANSACTION` clears `explicit.accessMode`, and a refused write does.

**Fix.** A read of a table and a new session mode end it, and a refused write does not. As in MySQL 8.4, the `SHOW` statements that read its dictionary end it too.

**Test.** `TestNextAccessModeEndsWithAutocommitRead`.
