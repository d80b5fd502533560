# A restored branch merged again after a refresh

The tester of the repair and upgrade fixes, a model, found it on running nodes.
A branch from a backup was refreshed before the node received its later merge. The next merge repeated the work, and opened needless conflicts.

**Cause.** The commit in which a refresh carries the work counted as unmerged, although a merge covered all the commits that it stands for.

**Fix.** The manifest names that commit, and it counts as merged once they all are.

A branch that was edited before that refresh has [its own entry](restored-branch-edited-before-refresh.md).

**Test.** `TestRestoredBranchThatWasRefreshedBeforeItsMergeArrived` in `internal/history/branch`.

**Cost.** One optional field in a branch's manifest.
