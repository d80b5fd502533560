# A merge omitted a conflict that a revert had opened on a dropped column

The fuzzer of the merge tester, a model, found it on running nodes. A revert on a branch wrote the value that a dropped column already had, which opened a `schema`
conflict. After the merge the node stored the value and listed no conflict.

**Cause.** A merge skips a cell whose values are the same before and after the branch's work.

**Fix.** A cell of a dropped column also counts as changed if that work has put it in a conflict.

**Test.** `TestMergeDeliversDropConflictOfUnchangedValue` in `internal/history/branch`.

**Cost.** No format changed. Speed was not measured.
