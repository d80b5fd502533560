# A bundle made a site prune history that its writer kept

The sync tester, a model, found this regression of [history by bundle](bundle-omits-pending-history.md) on running nodes. The site then refused a revert for good.

**Cause.** The writer reported all commits through its last skipped one as pruned.

**Fix.** It selects commits as a link does, and reports only the missing ones at the start of the request.

**Test.** `TestBundlesDeliverTheHistoryThatTheirWriterKeepsBeforeSkippedCommits`. `TestBundleDeliversPendingHistory` had expected the pruning of commits that the hub
held; its hub now never receives them.

**Cost.** One exchange of bundles for each run of skipped commits, and a scan of the log's headers. Not measured.

A reviewer, a model, who did not write the change, confirmed that setup, because a writer must not make its recipient prune commits that it holds, and every
assertion is unchanged.
