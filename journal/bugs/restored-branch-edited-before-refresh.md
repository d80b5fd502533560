# A restored branch that was edited and refreshed repeats a merge (partly open)

Noted with the [fix for a refresh](restored-branch-refresh-repeats-merge.md), and reproduced on running nodes. A branch from a backup was edited and
refreshed before the node received its later merge. The next merge returned a row that the later merge had withdrawn, with no conflict.

**Cause.** A refresh holds all unmerged work in one commit, which then stands for merged and unmerged commits at once.

**Fix.** Such a commit can only open conflicts, so nothing changes silently.

Still open: the new edits in that commit get needless conflicts too. A refresh would have to carry each epoch's work in a commit of its own, which
needs a merge of the branch as of an earlier commit.

**Test.** `TestRestoredBranchThatWasEditedAndRefreshedBeforeItsMergeArrived` in `internal/history/branch`. The needless conflict is
`test/knownbugs/testdata/restored_branch_edit_opens_needless_conflict.py`, expected to fail.

**Cost.** Those conflicts. No format changed.

**State under format 5.** A model ran the removed script `restored_branch_edit_opens_needless_conflict.py` again, and the fault no longer shows.
