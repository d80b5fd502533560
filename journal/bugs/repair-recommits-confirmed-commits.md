# `repair` committed confirmed commits again

The second operator tester, a model, repaired a laptop that had no unsent commit, through a stale peer. Its old, confirmed edits got new IDs and
outranked the server's later corrections.

A wholly confirmed epoch was recorded by deleting its key, and a compaction removed the deletion. `repair` could not tell that from an
unreadable key, and took the epoch for unsent.

The key now stays, with a value that means "wholly confirmed". For older stores, `repair` also asks the store itself if that still opens.
`TestConfirmedCommitsAreNotRewrittenAfterACompaction` in `internal/recovery/repair` shows it. The cost is 25 bytes for each epoch that a node writes.
An epoch that was confirmed before the upgrade stays ambiguous in a store that does not open. `repair` then refuses while commits are missing, and
only `--offline` can commit it again.
