# A write in an older snapshot skipped a new trigger

The statements tester, a model, noted that a transaction wrote without a trigger that was created after its first read, and called the old body of a replaced function.

**Cause.** The catalog is part of the snapshot, and only rows could make that stale.

**Fix.** A write also restarts on the latest snapshot if a trigger of a written table, or a view or routine that it has resolved, has changed. As after a changed row, it gets error 1213 if an earlier read differs there.
The first version compared all stored objects, so the SQL tester, a model, failed a transaction with an unrelated view.

**Test.** `TestWriteUsesLatestTriggersAndFunctions` in internal/sql/engine.
