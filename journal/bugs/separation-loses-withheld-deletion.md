# A separation and the deletion of the other row end a withheld deletion

**Found by** `TestSavedStores`, in store 68461 of format 4. New clusters had it too.

**How it showed.** Dan and Eve collide as patient 3. A revert or merge deletes Dan, which is withheld. Another node separates Dan as 4 and deletes Eve. Dan was shown, and no conflict was open.

**Cause.** A pending deletion stays in the old row, and did not record which insert it meant. Once that row was deleted, it looked fulfilled. A SQL deletion that had seen it superseded it.

**Fix.** A pending deletion stores its tags: those that the branch saw, or those of the reverted inserts. If one is separated, the old row has a `delete` conflict with `separated_to`, shown or not, as
for an effective deletion. SQL leaves such a pending deletion in place. Using all of the row's tags for a revert was rejected: reverting Eve's insert, separating Dan and deleting Eve would leave a needless conflict.

**Cost.** One mark in the pending deletion of a tagged row. One of format 4, or of a row that had only tag zero, has no mark, and still ends with its row's deletion.

**Tests.** The last three cases of `testdata/concurrent_separations`; the script `separation_loses_withheld_deletion`; `TestSavedStoresOfFormat4`.
