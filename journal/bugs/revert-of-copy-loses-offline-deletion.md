# The revert of a copy undoes an offline deletion (format 3)

[Row identity](../row-identity-redesign.md) fixed this. The entry describes the earlier rules.

The history tester, a model, found it on running nodes. A merge copies a table into an existing one and drops it. A laptop deletes a copy while the server reverts the merge.
The original is then shown, with no conflict.

**Cause.** The revert deletes the copy too, and two deletions agree. If the merge had created the table, its drop would conflict with the laptop's write.

**Failed attempt.** The revert marked its deletion of each marked copy, and an unmarked deletion beside that one opened a `delete` conflict. Three running nodes each listed one conflict,
also after `gc` on either author. But it was on the copy's table, with no values and no reference to the original, and `keep`, `delete` and `restore` each closed it with the original
still shown. That satisfies the script without applying the deletion, so it was discarded.

A fix needs a merge rule that hides a row of one live table for a deletion in another, or a resolution that deletes the original. Copies without a mark, or under other keys, do not identify it.

`revert_of_copy_loses_offline_deletion.py` in `test/knownbugs` shows it.

**State under format 5.** A model ran the removed script `revert_of_copy_loses_offline_deletion.py` again, and the fault no longer shows.
