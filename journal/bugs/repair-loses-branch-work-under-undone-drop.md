# A repair lost a branch's edits under a drop that the branch had undone

The tester of the repair and upgrade fixes, a model, found it on running nodes.
A branch edited a table, dropped it, was merged and reverted the drop. After a repair the edits were gone, although the report named no loss.

**Cause.** A merge omits the writes under a drop, and the repair discarded every merged commit.

**Fix.** The replacement of the commit that undoes the drop makes those writes. It is reported as possibly incomplete if a commit of that merge is partly unreadable.

**Test.** `TestRepairKeepsTheWorkUnderAnUndoneDrop` in `internal/history/branch`, for a table and a column.

**Cost.** No format changed. Speed was not measured.
