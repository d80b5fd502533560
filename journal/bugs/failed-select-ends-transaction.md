# A panic in one statement ended the transaction

**Found by** the clients tester, a model.

**Symptom.** After a `SELECT` that panicked in the library, later writes committed alone, and `COMMIT` answered OK.

**Cause.** Recovery rolled the transaction back and returned the session to autocommit.

**Fix.** A write returns to its savepoint in a deferred call, and recovery keeps the transaction.

**Test.** `TestPanicUndoesOnlyItsStatement`.

**Cost.** Not measured; it adds no work for each row.
