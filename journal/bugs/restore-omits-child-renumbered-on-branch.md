# `restore` misjudged a child whose key a branch had changed

The record tester, a model, found it on running nodes. A branch changed a child's key and then deleted the parent; `restore` omitted the child. In the
reverse case the parent's transaction moved the child, a later one deleted it, and `restore` returned it.

**Cause.** The merge took the key update, its last operation on the node's key, for the row's removal.

**Fix.** It follows the row through its keys on the branch to the transaction that removed it. That also decides which children stay with a kept row.

**Test.** `internal/testing/sim/testdata/restores_after_branch_removals` and `kept_former_children`.

**Cost.** No format changed. Speed was not measured.
