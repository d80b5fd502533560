# Undoing the revert of a merge shows a value that had lost

**Found by** the intent oracle: `clocks`, seed 71000696. It needs one node, and no wrong clock.

**Steps.** Under `latest`, a merged write loses to the node's. Another write is made and reverted, which writes both again. The merge is reverted, and that revert is undone. The merged value showed, without a conflict.

**Cause.** `keepSettledOrder` gives the hidden copy the clock of the shown one, so that they do not compete. `isOlderWrite` took an equal clock for an older write.

**Fix.** With equal clocks, the two keep the order of their priorities. It changes only new commits. [Undo records](../undo-records.md) would replace both functions.

**Test.** The last scenario of `policy_copies`.
