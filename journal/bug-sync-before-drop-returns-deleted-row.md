# A sync inside a copy migration returns a deleted row (open)

The core tester, a model, found it on running nodes. No conflict lists it.

**Cause.** Both drops had seen the deletion, so nothing marks the earlier copy as stale.

**Fix.** None was tried.

**Test.** `sync_before_drop_returns_deleted_row.py`, expected to fail.
