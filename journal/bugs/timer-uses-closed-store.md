# The network's timer uses a closed store

**Found by** the mixed-release test, once, under the race detector on a busy machine. `meshdb sync` of a scoped laptop panicked as it ended, with a negative counter of open views.

**Cause.** `Network.Close` stops its timer, but does not wait for a callback that has already fired. By the stack trace, such a callback advanced the protocol machine after the store was closed,
and acquired and released its last view again. The same code is in 1020813e. The first guess, a double release in the new early install, was wrong.

**Fix.** The callback does nothing once the network is closed, which it tests under the network's mutex.

**Test.** `TestTimerThatFiresAfterCloseDoesNotAdvanceTheMachine` calls the callback after `Close`. The race itself was not reproduced.
