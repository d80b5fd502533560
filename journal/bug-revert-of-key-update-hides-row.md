# Reverting a key update did not return a row that was deleted since

The history tester, a model, found it on running nodes, in a fix of this round. docs/history.md says that it returns.

**Cause.** The move of the revert was paired with a deletion that the revert had seen.

**Fix.** The pending move of a revert suppresses nothing.

**Test.** `TestRevertOfKeyUpdateConflictsWithDeletionOfNewKey`.

**Cost.** A deletion that is concurrent with the revert still hides the row, and the manual now says so.
