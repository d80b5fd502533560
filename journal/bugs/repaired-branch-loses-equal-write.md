# A repaired branch lost a write that equalled its node's

The operator tester, a model, found it on running nodes. A branch and its node wrote the same value and inserted the same row. After a `repair` of the branch, which reported no loss,
the node reverted its commit, and the merge had nothing to deliver.

**Cause.** `repair` commits the branch's work again on a copy of the node, and a refresh takes the difference that it makes there. Those rows had the node's later edits, and a merge's
versions and generations in place of the branch's.

**Fix.** The copy first gets each changed row as the branch had it: any stored state in the damaged files, without the unmerged versions and with what they superseded. If no such state is readable, the node's row stays.

**Failed attempt.** Rewinding the node's row through its history fixed the plain cases, but not after a collection or an earlier merge.

**Test.** `TestRepairKeepsTheRowsThatABranchHadSeen`. The tester's comparison with an undamaged copy, 150 random histories in each run, found no difference in 24 runs.

**Cost.** A second scan of the damaged files, not measured. The copy is no longer verified, since only its rows are read.
