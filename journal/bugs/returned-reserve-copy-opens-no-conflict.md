# The revert of a deletion hides a value without a conflict

**Found by** the intent oracle: `collisions`, seed 61000767.

**Steps.** One node separates a collision while another reverts an update of it. The row then shows the separation's reserve copy of the reverted value, in a conflict.
That row is deleted, a third insert of its key arrives, and the deletion is reverted. The value that the deletion removed was neither shown nor in a conflict.

**Cause.** A reserve copy competes only with the outcome of a resolution. `Draft.writeValues` removed that mark from the values that it writes again, but only if there were
several. A single one returned as a reserve copy, below the late insert.

**Fix.** A value that returns with its row is never a reserve copy. That changes only new commits. The first fix removed the mark from every value that is written again. Redoing a separation
in a deleted row then opened a needless `delete` conflict, which a second reader, a model, noticed in the regenerated output of an older scenario.

**Wrong guess.** The shrunk history reverts the lost value, so the finding first looked like the oracle's. The value had shown again in between.

**Test.** The last scenario of `reverts_of_separations`, and the seed in `TestCollisionIntentHistories`.
