# A branch's `delete` of a conflict in a deleted row did not merge

A lead of the core tester, a model, reproduced on running nodes. A deleted row had a `schema` conflict on a dropped column, which a branch resolved with `delete`. The merge made no
commit, and the conflict stayed open on the node.

**Cause.** The row was deleted before and after, and a merge saw a closed conflict only if it was of kind `delete`.

**Fix.** It also delivers the removal of such values from a dropped column.

**Test.** `TestDeletionOfDroppedValueInDeletedRowMerges` in `internal/history/branch`.

**Cost.** No format changed. Speed was not measured.
