# `restore` gave a branch's row the children of the row that it replaced

The record tester, a model, found it on running nodes. A branch replaced Ann by Cy, the node deleted Ann, and a refresh hid Cy in a conflict. The branch then inserted Dee under
that key and moved or deleted her. After the merge, `restore` showed Cy with Ann's prescription, and no conflict.

**Cause.** Only a pending presence version tells the values of another row from edits of the deleted one. Dee's insert had superseded Cy's, and the merge omits Dee.

**Fix.** The merge writes that presence again if its values remain.

**Test.** The last two scenarios of `internal/testing/sim/testdata/merges_of_reused_keys`.

**Cost.** Speed was not measured. No format changed.
