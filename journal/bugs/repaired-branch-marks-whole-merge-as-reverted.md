# A repaired branch marked a whole merge as reverted

The operator tester, a model, found it on running nodes. A branch merged two commits and reverted one. After a `repair` and another merge, `revert` refused the first merge as already reverted.

**Cause.** `repair` gave the revert's mark the ID of the commit that replaces its target, which for a merged commit is the merge. It was a regression of translating those marks.

**Fix.** The mark of a merged commit keeps its ID.

**Test.** `TestRepairedRevertOfAMergedCommitDoesNotMarkItsMerge`.

**Cost.** None.
