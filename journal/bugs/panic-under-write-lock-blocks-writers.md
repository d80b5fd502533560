# A panic under the write lock blocked all writers

A reviewer of the code, a model, found it. It was not seen on a running node. A session recovers from a panic, so one during a small commit would have left the node up and every writer waiting.

**Cause.** The group commit released the lock, and woke its members, only on a normal return.

**Fix.** It now does both in any case, and the members fail. A panic once the write to Pebble has begun ends the process, since only recovery can tell what was written.

**Test.** `TestPanicUnderWriteLockBlocksNoLaterWriter` in internal/storage/store.

**Cost.** None.
