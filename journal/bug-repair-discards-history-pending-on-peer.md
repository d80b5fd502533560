# `repair` discards history that is pending on its peer (open)

The operations tester, a model, found it. A node repairs from a peer that joined with `--rows-only` and still awaits its history.
The node's readable commits were the only copy. The report says that no edit is lost, and no node can revert them.

**Cause.** `syncWithPeer` precedes `restoreCommits`, which skips the commits that the target covers. `restoreHistory` restores pruned commits, but not pending ones. No fix was attempted.

`repair_discards_history_pending_on_peer.py` in `test/knownbugs` shows it.
