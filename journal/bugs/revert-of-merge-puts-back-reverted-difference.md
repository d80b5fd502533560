# The revert of a merge put back a difference that the branch had reverted

The merges tester, a model, found it on a running node. The fix of [the differences in a deleted row](revert-of-merge-keeps-differences-of-deleted-row.md) had caused it.

**Symptom.** A branch took 5 from 100, deleted the row and reverted the update. After the merge and its revert the row showed 95, without a conflict.

**Cause.** The update was a last value of the merge, and its revert a written term. The revert inverted the two lists one after the other, in the wrong order.
`TestSumRevertHistories` then showed three more wrong totals from counting what a merge had added: a term that was in both lists counted twice, and neither the
last values of earlier commits nor the removed terms of a row that the merge returned counted as known to the node.

**Fix.** The revert inverts one sorted list, with the latest state of each term and its change since all that the node knew.

**Cost.** None known.

**Test.** `merge_revert_keeps_difference_that_branch_reverted.py`, the policies tester's `sum_revert_of_merge_keeps_difference_of_branch.py`, and `TestSumRevertRegressions`.
