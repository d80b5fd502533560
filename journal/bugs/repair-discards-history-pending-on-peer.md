# `repair` discarded history that was pending on its peer

The operations tester, a model, found it. A node repairs from a peer that joined with `--rows-only` and still awaits its history.
The node's readable commits were the only copy. The report said that no edit is lost, and no node could revert them.

**Cause.** The sync leaves a gap in the new store's log, and `restoreCommits` skips the commits that the store covers.

**Fix.** After the sync, `repair` backfills the gaps from the damaged log, as a peer would. A backfill needs causal order, so commits that depend on an unreadable one stay pending.

`TestRepairFillsHistoryThatIsPendingOnThePeer` shows it. The cost is one more scan of the damaged files, only if there is a gap; not measured.
