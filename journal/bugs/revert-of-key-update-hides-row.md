# Reverting a key update did not return a row that was deleted since

The history tester, a model, found it on running nodes, in an unreleased fix. docs/concepts/history.md says that it returns.

**Cause.** The move of the revert was paired with a deletion that the revert had seen.

**Fix.** The pending move of a revert suppresses nothing.

**Test.** `TestRevertOfKeyUpdateConflictsWithDeletionOfNewKey`.

**Cost.** A deletion that is concurrent with the revert still hides the row, and the manual now says so.

A reviewer, a model, who did not write the change, confirmed the changed expectations here and in `internal/testing/sim/testdata/key_updates`, because the
rows that return are those of format 2's tests, and an unseen deletion must win. One scenario's history had been replaced, and both versions now run.
