# A scratch column made a later migration count twice

The core tester, a model, found this regression of the [fix for scratch tables](branch-scratch-table-drops-offline-table.md) on running nodes. A branch added and
dropped a column, and was merged. The same `ADD COLUMN` on the branch and on the node then gave two columns.

**Cause.** The ID of a new table or column hashes how many have had its name. The branch counted the scratch object, which the merge had omitted.

**Fix.** The merge delivers a `reserve_name` change for each name of a scratch object. It creates and drops nothing, and only adds to that count, unless the
object itself arrives from another node or a later merge. A refresh discards it with the scratch object.

**Test.** `internal/testing/sim/testdata/branch_scratch_objects`, and `TestScratchObjectsNeedNoMerge` in `internal/history/branch`.

**Cost.** A new kind of schema change, in format 3. A merge of nothing but scratch objects makes a commit. If a node that has the merge and one that lacks it both
create the name, they get two objects and a `schema` conflict, as after an addition and a drop on the node itself. No ID can agree with both the branch and such a node.
