# A replacement stopped SQL for the commits of its predecessor

**Found by** a tester, a model. A server replaced a destroyed one under its name. Each laptop that had synced with the old one told it that it had lost commits, so it answered no SQL until that laptop had delivered them.
If the link was cut first, it waited for that laptop's return.

**Cause.** A peer looked up the last contact, and the member's commits, by name.

**Fix.** A contact counts only for the node key that gave it. A peer that lacks the node's enrolment has none of its commits, since they all follow that, so it names none either.

**What remains.** A peer that holds the enrolment, and commits of the predecessor that the replacement lacks, still reports those: an epoch's record has no key. A scoped node reports too, because it needs its base.

**Test.** `TestReplacementIsNotToldOfItsPredecessorsCommitsAsLost`.
