# An added column of a group overrode an equal write without a conflict

The merge tester, a model, found it on running nodes. One node wrote 5 g. Another, which lacked the unit, wrote 5, meaning the default mg. The row
showed 5 g and no conflict.

**Cause.** The write that had the added column was shown whole, whatever its rank, and the other's default competed only where it was shown.

**Fix.** A group's write that lacks an added column implies its default at that write's own rank, shown or not. Keeping the old choice of the shown
write was rejected: the revert of a deletion cannot tell a write that had lost from a late one of a higher rank. A throwaway script ran 400 random
scenarios with and without the column on both nodes, and led to the rules for updates and their reverts in `implied_write.go`.

**Test.** `internal/testing/sim/testdata/implied_versions`. Its scenario of two added columns now expects the later write. The reference has the same rule.

**Cost.** It is part of semantics version 3. An open conflict of this kind can show its other side after the upgrade, and such a conflict is listed
for the added column too. Speed was not measured.

A reviewer, a model, who did not write the change, confirmed that expectation, because the later of two direct writes ranks higher, the group is shown
whole, and conflicts hold every value of the other write.
