# A deletion against a shift of all keys hid another row

The merge tester, a model, reported it, and it repeated on running nodes. A server deleted row 2 while a laptop ran `SET id = id + 1`. The row that got key 2
was hidden too, and `keep` discarded it.

**Cause.** A deletion hid every concurrent write of its key, also that of a later row.

**Fix.** A key update onto a used key records the first generation under which its row has held that key, and a deletion of an earlier one does not hide it.
A plain insert records nothing, because it can be the deleted row again. SQL writes, reverts and merges leave such a deletion in place, so it goes on hiding its
own row; only a resolution or its revert ends it. `gc` keeps the children that it removed.

A comparison of 2,400 random histories of key updates found a second fault. A presence repeats its key's last move, so the row that the same commit brought to
that move's destination was taken for the moved one. A row that SQL has moved is now recognized only by its marks.

`TestWideIntentHistories` then found two faults of the fix: the revert of an exchange of keys gave the deletion a later generation, and the `restore` of two
exchanged rows did not repeat their values, so a concurrent resolution could discard them.

**Test.** `internal/testing/sim/testdata/key_shifts`, and seeds 37139, 38678 and 43313. The simulator's check of deleted rows now exempts a deletion of an earlier generation than such a row's first.

**Cost.** It is part of semantics version 3. A key update onto a used key stores one more mark. Speed was not measured.

A reviewer, a model, who did not write the change, confirmed that exemption, because a deletion of the arriving row is still checked by itself, although the check
now trusts the writer's mark of a first generation. The reviewer also confirmed these expectations:

| Test | Reason |
|---|---|
| `moved_parents`, `reverted_resolutions`, the console's "deletion in a shift of keys" | They hid or discarded a row that nobody had deleted. The `restore` that was refused after `gc` must now return the child, and "Discard both rows" has a case of its own. |
| `TestRestoreOfAParentLeavesItsKeyUpdateInConflict` | A shift no longer hides the parent, so a plain insert takes its key. The assertions are the same. |
| `repeated_key_updates`, `suppressed_restores`, `suppressed_rows` | The rows and conflicts are the same. The details list the deletion that now stays in place. |
