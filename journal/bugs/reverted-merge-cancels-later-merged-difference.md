# The revert of a merge cancelled a difference that a later merge delivered

The merges tester, a model, found it on a running node.

**Symptom.** A branch took 20 and 5 from 100, reverted the 5, and was merged. It undid that revert and was merged again. With the first merge reverted, the total was 100 instead of 95, without a conflict.

**Cause.** The revert of the merge undid the branch's revert, and cancelled the range of both updates. The branch's own undoing then changed nothing. The oracle of `TestSumHistories` had the same rule.

**Fix.** The branch's revert stays as it is. If it cancels all that the merge added to a term, that term stays too, and the total is exact. Otherwise the cancellation of the range names it in a mark,
and its undoing is a `revert_and_its_undoing` conflict. Cancelling only the rest of the range is impossible: a term has one amount for all of its updates.

**Cost.** That conflict, and one mark for each such revert. If the reverted update is more than 8 process starts older than the branch's last one, the revert of the merge is an `overlapping_reverts` conflict.

**Test.** `merge_loses_difference_after_reverted_merge.py`, and `TestSumRevertHistories`, whose oracle counts only the net change of a merge.
