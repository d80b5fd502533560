# A drop that a branch had reverted undid the node's drop

Found by the core tester, a model. A branch tried `DROP TABLE` and reverted it. Its merge brought back the table that the node had
dropped since.

**Cause.** The merge replayed the drop and the restore, and a restore undoes every drop.

**Fix.** The pair is [omitted](branch-scratch-objects-drop-node-objects.md), also for columns and databases. A constraint that the
branch dropped and added again stays dropped if the node has dropped it.

**Test.** `TestMergeOmitsSchemaChangesThatCancelOut` in `internal/history/branch`.

**Cost.** Not measured.
