# A branch's key update emptied a column that the node had restored

The merge tester, a model, found it on running nodes. A branch was created while a column was dropped, and the node reverted the drop. A row
that got a new key on the branch had `NULL` in that column after the merge, with no conflict.

**Cause.** The merge delivered the values that a key update carries only for the columns that the node had dropped too.

**Fix.** A column that is live on the node is merged like any other, unless the branch's is a scratch column.

**Test.** The second scenario of `internal/testing/sim/testdata/branch_drops`.

**Cost.** Not measured.
