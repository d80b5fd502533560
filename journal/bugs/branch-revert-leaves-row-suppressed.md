# A branch's revert of a deletion left the moved row hidden

The history tester, a model, found it on running nodes, in an unreleased fix. The row stayed hidden on the node after the merge.

**Cause.** The old key is deleted before and after the revert, so the merge saw no change.

**Fix.** `mergeEndOfSuppression` supersedes the suppressing versions that the branch had superseded.

**Test.** `internal/testing/sim/testdata/suppression_limits`.

**Cost.** None known.
