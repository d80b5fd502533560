# The revert of a `restore` kept the child of a hidden row

The record tester, a model, found it on running nodes. A branch changed a parent's key, and the node deleted the parent. After the merge, `restore` and its revert, the child stayed shown.

**Cause.** The revert writes the merge's pending move again. That was taken for a removal that the revert could not make, which keeps the row's children.

**Fix.** A pending deletion with an origin only reopens a conflict, and keeps no child.

**Test.** `internal/testing/sim/testdata/merged_key_updates`.

**Cost.** Not measured.
