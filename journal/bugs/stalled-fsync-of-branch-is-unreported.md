# A branch's stalled fsync was not reported

**Found by** the durability tester, a model. An fsync of a branch's log hung for 9 s, and `disk_stalled` stayed false.

**Cause.** The status asked only the node's store. **Fix.** It also asks each branch that has been opened.

**Test.** `test/knownbugs/testdata/fixed/stalled_fsync_of_branch_is_unreported.py`, since only a real stall of 5 s triggers the detector.
