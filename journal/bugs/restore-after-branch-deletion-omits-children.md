# `restore` omitted collected children of a branch's deletion

Found by the history tester, a model. A branch deleted two patients in separate transactions, and was merged and collected. `restore` on a
late laptop returned a patient without a child that the laptop never held, with no conflict.

**Cause.** The deletions had a commit of the branch as their origin. The refusal required that commit to be pruned, but the node's log never had it.

**Fix.** The refusal also applies if the commit that wrote the deletion, here the merge, is pruned.

**Test.** `internal/testing/sim/testdata/restores`, last scenario.

**Cost.** The laptop must insert the row again, as for a deletion made without a branch.
