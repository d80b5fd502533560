# `repair` without a peer hid the correction of a received edit

An audit, by a model, noted it. A server receives two edits without confirming them, and corrects the second. The laptop's record of the first is damaged, so `repair` gives the second a new ID.
That copy outranked the correction, and both values were in an `update` conflict. With or without a peer, a copy also outranked a concurrent edit that was later than its original.

**Cause.** The copy had the clock of the repair. The damaged files do not show what a peer has received, and refusing would leave a laptop without a peer unrepaired.

**Fix.** On a node, a rewritten commit keeps the clock of its original. That is above every commit that its operations refer to, though it can be below one of its new parents.
The conflict remains, with the correction shown.

**Test.** `TestRewrittenCommitRanksAsItsOriginal`.

**Cost.** No format changed. [A peer's revert](repair-without-peer-repeats-reverted-edit.md) is still outranked.
