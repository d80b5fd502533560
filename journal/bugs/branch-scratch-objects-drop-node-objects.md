# A branch's trial index removed the node's index

Found by the core tester, a model. A branch added and dropped a UNIQUE index, and the node added it for good. The merge dropped it,
with no conflict. Tables, columns and altered attributes behaved alike.

**Cause.** The merge replayed every schema change of the branch. The same statement has the same ID on the node, so the creation
counted as a repetition and only the drop applied.

**Fix.** `Catalog.OmitUndoneChanges` removes the changes that cancel out. It keeps a pair that other changes or rows can depend on. A
scratch table or column that the node lacks has [its own entry](branch-scratch-table-drops-offline-table.md).

**Test.** `TestMergeOmitsSchemaChangesThatCancelOut` and `TestMergeKeepsSchemaChangesThatOthersDependOn` in `internal/history/branch`.

**Cost.** Not measured.
