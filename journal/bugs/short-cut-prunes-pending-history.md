# A short cut pruned pending history

The sync tester, a model, noted it as a lead. A node gives up history 20 s after a peer has refused it as pruned, unless another peer retains it. The 20 s ran during the transfer from that other peer, so one cut of its link pruned the commits at once.

The delay now also starts when a response with history is interrupted. `TestShortCutOfTheOnlyPeerWithHistoryPrunesNothing` shows it.

**Cost.** Not measured.
