# A node gave up history that its peer kept

The sync tester, a model, noted it, and it repeated on running nodes. An archive held 1,000 commits before [one that it had skipped](state-sync-prunes-retained-commits.md). A laptop that awaited them all
pruned them all after a sync with it, and could not revert them.

**Cause.** The archive refused the whole request, and named the skipped commit as the end of what it had pruned.

**Fix.** It first sends the kept commits that depend on no missing one, and names only the next run of missing commits. The receiver gives that up and asks again.
Bundles [do the same](bundle-prunes-history-that-its-writer-retains.md).

**Test.** `TestSyncDeliversTheHistoryThatThePeerKeepsBeforeSkippedCommits`.

**Cost.** One request, and one scan of the log's headers, for each run of skipped commits; not measured. The messages are unchanged.
