# `restore` opens a needless conflict after `gc`

`TestWideIntentHistories` found it, and running nodes showed it too. A server edits a cell and prunes that commit, while a laptop deletes the row. `restore` on
the laptop shows the edit, and also opens an `update` conflict with the value that the edit had replaced. No value is lost.

**Cause.** Only the edit's record says what it replaced, and `gc` has removed that.

**Fix, in part.** A transaction that edits a row has seen the row's only insert, so it has replaced the inserted value. That needs no record.

**Still open** for a value that an update wrote. Without the record it cannot be told from a concurrent one, which must be in a conflict. Ancestry is not
enough, since the editor can have seen the value as the loser of a conflict, which an edit does not replace. A state sync shows that the peer lacked the value
only if the peer had not received the deletion yet, which is a race. Keeping the replaced version's ID with each value would change the row format.

**Test.** `internal/testing/sim/testdata/late_restores`. `late_restore_conflicts_with_replaced_update.py` is expected to fail. The fix changes no format; speed was not measured.
