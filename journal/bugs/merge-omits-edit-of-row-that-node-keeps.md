# A merge omitted the edit of a row that the node kept

The history tester, a model, found it on running nodes. A branch edited and deleted a row while the node edited another column. The branch's edit was neither shown nor in a conflict.

**Cause.** `addLastValues` skipped a pending deletion. It also skipped every edit of a deleted row in which any version survived, such as the losing value of an older conflict.

**Fix.** Beside a pending deletion the edits are pending versions, so they open `update` conflicts. They are not shown, because a branch may have made them only to
delete the row, as when it gives a child to the parent that it deletes. A deleted row with a surviving version gets its last values too. If the operation has
another write of that column or group, the edit is pending instead.

**Still open.** The edit is omitted if the node has given the row another key; see [the other omissions](restore-after-merge-shows-corrected-dose.md). By our reading, a pending value at the old key would
make `restore` return a second row, so that was not tried.

**Test.** `internal/testing/sim/testdata/edits_of_kept_rows`. One scenario of `kept_former_children` now lists the reference that its branch wrote.

**Cost.** One more conflict for each such edit.

A reviewer, a model, who did not write the change, confirmed the new expectation in `kept_former_children`. The shown rows and the three `delete` conflicts are unchanged, and the
branch did write `patient = 1` to visit 8, which the old expectation omitted. On running nodes, `choose` shows that value, and `keep`, `delete` and the merge's revert each leave no conflict.
