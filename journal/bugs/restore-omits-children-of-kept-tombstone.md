# `restore` omitted the collected children of a tombstone that `gc` had kept

The intent oracle found it (`-survey policies`, seed 21014768). A patient was deleted with her visit and its sample. After `gc`, a late edit opened a `delete` conflict, and `restore` returned her alone, without a conflict.

**Cause.** A restore trusts that a row with the record of its only deletion also has its children's. Three things broke that:

- `gc` keeps a tombstone whole while the row has any unexpired record, here that of a revert. It collected the children.
- A conflict of a reused key keeps each row that the deletion's commit removed from the child table, and did not keep their own children. Reading the code showed this one.
- `gc` visited tables in the order of their IDs. A conflict that arrived during it, or after an interrupted one, could pin a parent whose children were gone. This was read, and not reproduced.

**Fix.** A tombstone that stays for either reason pins its descendants, and parents are collected before their children. Marking the kept tombstone instead would have turned these restores into refusals.
In a cycle of foreign keys, such as a table that refers to itself, the third needed [another fix](restore-omits-children-after-interrupted-collection.md).

**Cost.** `gc` reads the expired rows of a referenced table twice, and keeps those children until the parent's last record expires. It was not timed.

**Test.** `internal/testing/sim/testdata/restores_of_kept_tombstones`, and that seed.
