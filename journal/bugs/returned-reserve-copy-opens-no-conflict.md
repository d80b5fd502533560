# The revert of a deletion hides a value without a conflict

**Found by** the intent oracle: `collisions`, seed 61000767.

**Steps.** One node separates a collision while another reverts an update of it. The row then shows the separation's reserve copy of the reverted value, in a conflict.
That row is deleted, a third insert of its key arrives, and the deletion is reverted. The value that the deletion removed was neither shown nor in a conflict.

**Cause.** A reserve copy competes only with the outcome of a resolution. `Draft.writeValues` removed that mark from the values that it writes again, but only if there were
several. A single one returned as a reserve copy, below the late insert.

**Fix.** A value that is written again is never a reserve copy. That removes a condition, and changes only new commits.

**Wrong guess.** The shrunk history reverts the lost value, so the finding first looked like the oracle's. The value had shown again in between.

**Test.** The last scenario of `reverts_of_separations`, and the seed in `TestCollisionIntentHistories`.
