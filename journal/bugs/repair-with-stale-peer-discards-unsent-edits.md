# `repair --peer` with a stale peer discarded unsent edits

The second operator tester, a model, named a peer that lacked the rows which five unsent edits changed. `repair` listed those edits as lost and
replaced the store, so a later repair with the right peer found nothing to do.

The refusal for missing commits applied only without a peer. It now applies whenever commits are still missing after the sync, unless `--offline`
is given too. `TestCommitOfAnotherNodeIsNeverRewritten` in `internal/recovery/repair` covers it. The cost is that such a repair waits for a better peer.
