# A restored branch that is refreshed or merged before the first sync loses a deletion (format 3)

[Row identity](../row-identity-redesign.md) fixed this. The entry describes the earlier rules.

Found by the fault tester, a model, on running nodes. A branch inserted a row, was backed up and merged. The backup was restored, and used after `accept-loss`.
In three cases the row is shown after its deletion, with no conflict. The causes come from reading the code.

| Script in `test/knownbugs/testdata` | Trigger | Cause |
| --- | --- | --- |
| `refreshed_restored_branch_loses_deletion.py` | The branch is edited and refreshed before the sync, and deletes the row. An update back to the base value is lost too. | The carrier's insert and the deletion have no net change, although the node holds the insert. |
| `offline_merge_of_restored_branch_loses_deletion.py` | The branch deletes the row and merges before the sync. | That merge omits the insert and the deletion, and records both as merged. |
| `offline_merge_of_restored_branch_shows_deleted_row.py` | The original deleted the row before its merge, and the restored branch merges before the sync. | Nothing reconciles concurrent merges of the same branch commits. |

**Fix.** None was attempted, for lack of time. Refusing merges until the first sync was rejected, because a node must work offline after `accept-loss`.

**Test.** The three scripts, expected to fail.
