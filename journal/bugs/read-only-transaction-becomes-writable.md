# A read-only transaction became writable

Found by the code reviewer, a model. `SET TRANSACTION READ WRITE` inside `START TRANSACTION READ ONLY` let it delete rows.

**Cause.** The access mode was set without a test for an open transaction, and the session's mode was read at each statement.

**Fix.** `SET TRANSACTION` fails in an open transaction with error 1568, and a session variable no longer makes one writable.

**Test.** `TestReadOnlyTransactionStaysReadOnly`.

**Cost.** None.
