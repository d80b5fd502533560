# `restore` after a merge undid a cleared reference

The history tester, a model, found it on running nodes. A branch clears a reference, edits the parent, is refreshed, and deletes the parent. After the merge, `restore` overwrote the NULL. be1e750 did not.

**Cause.** `isRemovedWith` counted any operation of a refresh on the parent as its removal, so the NULL in the same commit looked like a cascade.

**Fix.** It counts only an operation that writes a presence which can delete or replace the row. `collectRemovals` now uses the same check: its fixer, a model,
found on running nodes that it took a refreshed insertion for a removal, with the same result if the node deleted the parent.

**Test.** The scenario `restores_after_refreshes`.

**Cost.** None.
