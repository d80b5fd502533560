# Reverting two merges left a difference in a sum

The laptops tester, a model, reported it as a lead from a fleet's load.

**Symptom.** A branch added 5 to 100, was merged, reverted that, and was merged again. Reverting the first merge and then the second gave 105 without a conflict. The other order gave 100.

**Cause.** The first revert found the difference cancelled, and wrote nothing. The second put it back.

**Fix.** A revert that finds its target's difference cancelled repeats that state of the term, with no update count. No later revert supersedes such a state, so undoing the other cancellation
is a `revert_and_its_undoing` conflict, whose `choose` gives 100. The default policy also has a conflict in this order.

**Cost.** One version in the cell. It stays if its own commit is reverted, so the conflict can be needless. It is not written to a deleted row, and a row that returns has only the latest state.

**Test.** `testdata/sum_reverts_on_branches`, and `reverted_merges_leave_sum_difference.py`.
