# A COMMIT that timed out on a table lock discarded its transaction

**Found by** the fault tester, a model.

**Symptom.** After error 1205, the repeated `COMMIT` answered OK and stored nothing.

**Cause.** The commit rolled back on every path.

**Fix.** A failed wait for a lock leaves the transaction and its savepoints open, also for an implicit commit. After any other failure
except a lost race, a repeated `COMMIT` fails with error 1402.

**Test.** `TestLockTimeoutLeavesTransactionOpen`, `TestRepeatedCommitReportsLostTransaction`.

**Cost.** Not measured; it adds no work for each row.
