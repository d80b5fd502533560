# A revert of a restore and a deletion displaces a shown edit

Seed 25021 of `TestRandomHistories` in `internal/history/branch` shows it. It was not reproduced on running nodes. No branch takes part in the failing step.

One revert undoes two commits: a revert that had restored the row, and an earlier deletion of it. The row then shows the value that the deletion had removed. The edit that it
showed before stays in an `update` conflict, so no value is lost.

**Cause.** Probably the check, and not the merge rules. It allows this result if the restore is the row's only presence version, because the edit had lost before both commits. Here the restore also
wrote a pending deletion. With that one condition widened to all presence versions of the restore, the seed passes, and the check then requires the deleted value to be shown.

**Fix.** None. The check is unchanged until somebody else has reviewed that condition.

**Test.** The seed is among the passing regression seeds of `TestRandomHistories`. Under format 4, 1,500 further histories did not show this result.
