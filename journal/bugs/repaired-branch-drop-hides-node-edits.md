# A repaired branch silently overrode the node's later edits

The operator tester, a model, dropped a column on a branch, wrote to that column on the node, damaged the branch and repaired it. The merge
then discarded the node's value with no conflict. A repaired branch's deletions and replacements also won over later edits.

`repair` committed the branch's work again on a copy of the node's current state, and made that copy the branch. A merge takes everything
in a branch for something that its authors saw.

That copy is now only the source of a refresh, in which the branch counts as having seen just the commits that its damaged files mention.
So the ordinary merge rules decide, and `repair` has none of its own. The first attempt failed where the node had collected a value that both
sides superseded; the rebuilt operations now name only versions that are still there.

`TestRepairDoesNotChangeWhatMergeDelivers` in `internal/history/branch` compares the tables and conflicts with those of an undamaged copy, for
each pair of changes, also after an earlier merge and after collection. The cost is that the branch's unmerged commits become one, as in any refresh.
