# `restore` opens a needless conflict after `gc`

`TestWideIntentHistories` found it, and running nodes showed it too. A server edits a cell and prunes that commit, while a laptop deletes the row. `restore` on
the laptop shows the edit, and also opens an `update` conflict with the value that the edit had replaced. No value is lost.

**Cause.** Only the edit's record says what it replaced, and `gc` has removed that.

**Not fixed.** Without the record, the value cannot be told from a concurrent one, which must be in a conflict. Keeping the replaced version's ID with each
value would change the row format.

**Test.** `late_restore_opens_needless_conflict.py` is expected to fail.
