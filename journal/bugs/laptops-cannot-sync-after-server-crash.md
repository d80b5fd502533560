# Two laptops could not sync after their server had crashed

**Found by** the record tester, a model.

**Cause.** If only outside rows had changed, the server gave out a cursor without storing its commit count. After a crash, the stored cursor of that run did not include it.

**Fix.** The index stores each cursor before a download has it.

**Cost.** One more fsync for a download that follows only outside commits.

**Test.** `TestCursorsAreComparableAfterCrash`.
