# A branch's revert of a difference was lost against an undone revert

The laptops tester, a model, found it under a fleet's load. Format 4 has it too.

**Symptom.** A branch reverted a difference under `sum`. Another node reverted it too, and undid that. If the merging node had the other revert, the total kept the difference without a conflict.

**Cause.** The conflict needs both states of the revert's term. A merge compared only revisions: it omitted a state if the node had an equal or later one, and superseded all earlier ones.
So a branch's own undoing also removed a revert that the branch had never seen.

**Fix.** A merge always writes a state that the branch wrote first, and supersedes only those that the branch has superseded, as a sync would. A copy, which a returning row takes along, follows the old rule.

**Cost.** Those conflicts, and one more version in the cell for a revert that the node had already. Reverting a merge whose revert changed no total does not close the conflict; `keep` or `choose` does.

**Test.** `testdata/sum_reverts_on_branches`, and `merged_sum_revert_lost_against_undone_revert.py`.
