# A drop ended a conflict, or omitted what it hid

The migrations tester, a model, found each of these.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| The children of two colliding patients lost their conflicts when the differing column was replaced. | A collision was read from live columns only. | A dropped column counts until its drop is accepted. This is a merge rule. | `TestDropOfADifferingColumnKeepsTheCollision` |
| A dropped table's conflict lacked an edit of a column that was dropped earlier. | The detail listed live columns. | It adds the dropped columns' versions that are in a conflict. | `TestConflictOfADroppedTableHasTheEditOfADroppedColumn` |
| A view that was created during `DROP DATABASE` vanished. | The drop recorded only tables, so only a creation with a later clock was a conflict. | It lists the objects that it has seen. | `TestDropOfADatabaseListsConcurrentStoredObjects` |
| Replacing a node-local table's column hid the values of other nodes. | Local rows had no conflicts with a drop, which never sees them. | The drop names the columns that the old one was copied to, and a row with a value in only the old one is a local conflict. The first such `UPDATE` makes a commit. | `TestLocalRowThatAMigrationHasNotCopiedIsAConflict` |
| `gc` between the drop and the `ADD` of a foreign key removed the parent of a conflict. | Only listed conflicts pinned tombstones. | So do the children that broke a dropped foreign key. Each collection scans such a table if its parent has tombstones. | `TestCollectionKeepsTheParentOfAnOrphanWhileItsForeignKeyIsDropped` |
| A bulk resolution failed if a later batch met another drop. | No schema change could follow an operation. | Those of a resolution can, since finished operations do not depend on the catalog. | `TestLaterBatchCanResolveAnotherDrop` |

**Open.** The drop of a whole node-local table still hides the rows of other nodes without a conflict, until it is reverted. No SQL could close one.
