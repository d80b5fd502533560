# A scoped node with a change feed panicked if a download met a local commit

Found by the [promise audit](../promise-audit-format-4.md), a model. Three scoped laptops exited in five runs of about three minutes, at three edits a second.

**Cause.** A download saves the feed's changes under the write lock, from the last written state. That can hold a commit which awaits its fsync,
and which the store's graph therefore lacks. The feed took it for a commit of the scope's base, and used the index -1.

**Fix.** The download first publishes the written state.

**Test.** `TestDownloadSavesTheChangeOfAnUnsyncedCommit` blocks the fsync, and panics without the fix.

**Cost.** Such a download waits for one fsync under the write lock, only on a scoped node whose feed is in use.
