# A join fetched no history from a peer that awaited some

The sync tester, a model, found it. The receiver asked a peer for no history at all if any of it was pending there, so a laptop could not revert a commit that its server could.

Only the sender knows which commits precede its gap. It now sends those, and then refuses the rest. `TestPeerWithPendingHistorySendsWhatPrecedesIt` shows it. Commits after the sender's gap stay pending on the receiver, because history is replayed in causal order.

**Cost.** Not measured.
