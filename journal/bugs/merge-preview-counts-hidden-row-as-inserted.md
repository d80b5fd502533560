# A merge's preview counted a hidden row as inserted

The history tester, a model, found it on running nodes. A branch changed the key of a row that the node deleted. The merge hides that row.

**Cause.** The preview applied each operation to its own row, and so missed a deletion under the previous key.

**Fix.** It reads whether each written row is visible from the commit's computed result.

**Test.** `internal/testing/sim/testdata/suppressed_diffs`.

**Cost.** No format changed. Speed was not measured.
