# A sync failed during the join of a bundle

The fault tester, a model, found it on running nodes. The error was "invalid snapshot", although nothing was cut.

**Cause.** The link found the bundle's staged snapshot and waited to join it, but the bundle's join then discarded it.

**Fix.** Joining the snapshot that was joined last succeeds and does nothing.

**Test.** `TestSnapshotThatWasJustJoinedCanBeJoinedAgain`.

**Cost.** None.
