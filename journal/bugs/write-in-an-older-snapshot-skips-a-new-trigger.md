# A write in an older snapshot skipped a new trigger

The statements tester, a model, noted that a transaction wrote without a trigger that was created after its first read, and called the old body of a replaced function.

**Cause.** The catalog is part of the snapshot, and only rows could make that stale.

**Fix.** A write also restarts on the latest snapshot if a stored object has changed. As after a changed row, it gets error 1213 if an earlier read differs there.

**Test.** `TestWriteUsesLatestTriggersAndFunctions` in internal/sql/engine.
