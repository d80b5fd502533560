# A restored branch duplicated a row with no conflict

The tester of the repair and upgrade fixes, a model, found it on running nodes.
A branch inserted a row, was backed up, changed the row's key and was merged. An edit on the restored branch brought the row back under its old key.

**Cause.** A merge delivers net work, so the old key had no tombstone for the edit to conflict with.

**Fix.** If a merge of another copy covers the insert and the node has nothing under that key, the edited row arrives with a pending deletion, which is a `delete` conflict.

A key update on the restored branch has [its own entry](restored-branch-moves-row-again.md).

**Test.** `TestRestoredBranchEditsARowThatALaterMergeOmitted` in `internal/history/branch`.

**Cost.** No format changed. Speed was not measured.
