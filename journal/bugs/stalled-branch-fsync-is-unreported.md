# A stalled fsync of a branch was not reported

**Found by** the durability tester, a model.

**Symptom.** `disk_stalled` stayed false.

**Cause.** The status asked only the node's store.

**Fix.** A branch's store forwards its stalls to the node's.

**Test.** `TestStallIsForwardedToTheNodesGuard`, and `stalled_fsync_of_branch_is_unreported.py`.

**Cost.** Peers also dial a substitute during such a stall.
