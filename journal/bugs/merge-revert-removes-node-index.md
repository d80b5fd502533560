# The revert of a merge removed the node's own index

Found by the history tester, a model. A branch and its node added the same UNIQUE index. Reverting the merge dropped it.

**Cause.** The revert inverted a change that replay had skipped as a repetition.

**Fix.** The same as for [a change that lost](merge-with-schema-conflict-not-revertible.md).

**Test.** `internal/testing/sim/testdata/reverts_of_schema`, second scenario.

**Cost.** Not measured.
