# `repair` did not notice that received commits were gone

The second operator tester, a model, damaged the log record of a laptop's commit on a server that had confirmed it. `repair` printed "No edit is
lost", and the server answered SQL without that row.

The watermark named only the last local commit. It now also has the number of commits that the store holds. `repair` reports how many of them it
cannot account for, and the node answers no SQL until it has synced. `TestLostCommitOfAnotherNodeIsCounted` in `internal/recovery/repair` shows it.

The watermark has one more field. With `--peer` the count is a lower bound, because newer commits from the peer can hide a missing one.

**Cost.** Not measured.
