# A branch's drop discarded work that other nodes needed

The merge tester, a model, found it in four shapes on running nodes. A branch changed rows, dropped their table or a column, and was merged.

- The node undid the drop. A deleted row returned, an inserted one was missing, and a row with a new key had `NULL`.
- The node had dropped the table and reverted that before, so the branch's drop had no effect. Its changes were lost all the same.
- The node moved a row, and the branch undid its drop. The branch's value was in no table or conflict.

**Cause.** A merge omitted the writes under the branch's own drop, and only an undoing on the branch delivered them.

**Fix.** The merge delivers them, and the drop [covers its own commit](branch-migration-returns-deleted-row.md), so they are in no conflict. Its record lists those objects. Only scratch
objects are still omitted, and their values go to a conflict if the node has removed the row. If a revert on the branch wrote after the drop, the drop
does not cover the merge, and all of its writes to that object are conflicts.

**Test.** `internal/testing/sim/testdata/branch_drops`.

**Cost.** Such a merge is larger by those writes. Its record has one optional field more. Speed was not measured.

A reviewer, a model, who did not write the change, confirmed the count of 6 merged rows in `reverts_of_schema`, because it includes the 2 rows of the
dropped table, and the final tables are unchanged.
