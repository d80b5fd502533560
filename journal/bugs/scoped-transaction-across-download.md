# A scoped transaction misses what a download has changed

**Found by** the clients tester, a model. It read a table that had just become shared as empty, or its row was missing from the review list of a revert.

**Cause.** The rule came from the latest definitions, and the rows from the snapshot. A commit recorded its snapshot only after a counted revert, and a download counts none.

**Fix.** Reading a table whose rule has changed since the snapshot fails with 1213. A commit that overlaps a download records its snapshot.

**Test.** `TestSnapshotDoesNotReadTableThatALaterRuleHasOpened`, `TestTransactionAcrossDownloadOfRevertIsOnReviewList`.
