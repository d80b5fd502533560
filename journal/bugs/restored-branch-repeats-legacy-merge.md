# A restored branch repeated a merge of format 1 or 2

Noted with the [fix for format 3](restored-branch-repeats-merge.md). A branch was backed up, and after a restart it withdrew an edit and an
insert and was merged by an old release. The merge of the restored copy then applied both, with no conflict.

**Cause.** The old record names only the merge's last commit, whose epoch the backup does not know.

**Fix.** Commits of the branch that are older than such a merge can only open conflicts: their values are pending, and a row that the node lacks
arrives with a pending deletion.

**Rejected.** Counting those commits as merged, by their clocks. Nothing proves that the merge descends from them, and with two live copies of a
disk that would lose work. So the diff still lists them, and a cell that was changed again gets a needless conflict.

**Test.** `TestRestoredBranchAgainstLegacyMerge` in `internal/history/branch`.

**Cost.** No format changed. Speed was not measured.
