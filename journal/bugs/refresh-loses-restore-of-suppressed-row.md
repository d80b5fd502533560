# A refresh lost a branch's `restore` of a hidden row

The history tester, a model, found it on running nodes, in an unreleased fix. The branch showed the row, and the node did not after the merge.

**Cause.** The merge delivered the decision at the old key as a pending presence, and kept the deletion that suppressed the row.

**Fix.** `mergeEndOfSuppression` supersedes the suppressing versions that the branch had superseded.

**Test.** `internal/testing/sim/testdata/suppression_limits`.

**Cost.** None known.
