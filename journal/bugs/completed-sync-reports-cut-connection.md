# A completed sync reports a cut connection

**Found by** the test suite: under the race detector and full load, a join in `TestMemberCannotRemoveEnrolmentsOrRevocationsOfFormat1` once failed with "the connection to founder was cut: EOF". The founder logged no error.

**Cause.** The node that ends a sync had 1 s to write its last message, including the wait for a core. Without that message the dialler reports a failure, although every commit has arrived.
A socket that delays its writes by 1.2 s gives the same failure. The original run left no trace that proves this cause.

**Fix.** A link that completed has 10 s. One that ended with an error keeps 1 s, so that a revoked or stalled peer is closed as promptly as before.

**Test.** `TestCompletedSyncSucceedsWhenLastWriteIsDelayed`.

**Cost.** A shutdown can wait up to 10 s for a peer that vanished just as its sync completed. Not measured.
