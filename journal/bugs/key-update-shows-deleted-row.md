# A key update showed a deleted row again

A model that compared the manual with the requirements found it. One node deleted a consent while a laptop changed its primary key. After the sync the row
was shown under its new key, beside a conflict.

**Cause.** A key update is an insert and a deletion that records the new key. The concurrent deletion names only the old key, and what a row shows
depended on its own versions alone.

**Fix.** After a merge that moves or restores rows, a second pass reads the `delete` conflicts of the table, follows each key update that competes
with a removal, and sets a derived flag in the row at its end. A flagged row is in no table or index, and has a `delete` conflict. The same pass runs
after a state sync, an undone drop and an upgrade, and `verify` checks it. Two alternatives were rejected: a deleting commit, because sync writes
none; and a derived deletion version under the new key, because joins and reverts would take it for a write of the deleting commit. The first attempt
followed any later move from the new key, and hid an unrelated row after a key swap. The second hid a concurrent insert of the new key. A row is now
hidden only if each write of its presence belongs to the key update or has the mark of the old key, and a presence has the marks of its last 4 keys.
So the row stays shown after 5 key updates, after a respelling, and after 2 key updates in commits of format 2.

**Test.** `internal/testing/sim/testdata/suppressed_rows`, `TestDeletionHidesMovedRowOnEveryMergePath` and `TestUpgradeHidesMovedRowThatWasDeleted`.

**Cost.** It is part of semantics version 3, and uses one flag of the stored row. In a table with a suppressing deletion, a commit that moves,
restores or reverts a row reads the row of every open `delete` conflict. `keep` on such a conflict now discards the key update. Speed was not
measured.

**Later.** [The limit of 4 is gone](repeated-key-update-shows-deleted-row.md).
