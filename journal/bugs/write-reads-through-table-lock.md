# A write read a table that another session had locked

**Found by** the SQL tester and the fault tester, both models.

**Symptom.** During a locked reload, an UPDATE answered OK for no row, and `INSERT ... SELECT` copied half a table.

**Cause.** Only queries waited before reading; a write waited at commit, if it had changed a row.

**Fix.** Every statement that takes its transaction's snapshot waits and runs again. If the snapshot dates from the time of the lock, a
write that uses the table makes the commit fail with error 1213.

**Test.** `TestWriteWaitsForTableLockBeforeReading`.

**Cost.** Writes wait earlier.

**Check by a new tester, a model.** A transaction from before two locks failed needlessly. It now records which tables were locked when it
took its snapshot (`TestSnapshotBeforeTableLocksCommits`).
