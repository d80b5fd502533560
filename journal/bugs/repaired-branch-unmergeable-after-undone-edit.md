# A repaired branch could not merge after an undone edit

The second operator tester, a model, changed a cell on a branch, changed it back, merged, changed it again and repaired the branch. Its merge
then failed with "prior values are no longer retained".

`repair` replaced each merged commit by the merge, but the merge had not written that cell. Leaving out the missing version alone would open a
needless conflict with the node's older value. So the operation also supersedes what the merged commits had superseded in that cell.
The variant "undone edit" of `TestRepairDoesNotChangeWhatMergeDelivers` in `internal/history/branch` shows it. The fix has no cost.
