# A child of an earlier row kept a row that a branch had deleted

The merge tester, a model, found it on running nodes. A child was in a conflict because its parent's key had passed to another row. A branch deleted or
moved that other row, and the merge left it shown on an idle node.

**Cause.** A merge or revert kept a parent for any child with its key. SQL ignores a child that was written for another row.

**Fix.** A child whose reference is in a `foreign_key` conflict while a row holds the value keeps no parent.

**Test.** The last scenario of `internal/testing/sim/testdata/branch_cascades`.

**Cost.** One read for each such child, if its table has conflicts. Not measured.
