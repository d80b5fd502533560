# A repair without a peer left a branch empty

A tester, a model, noted it, and it repeated on running nodes. One damaged block was shared by a node and its branch. `repair` rebuilt the branch as a copy of the empty node. The sync
brought the node's rows back, and the branch had no database until somebody refreshed it.

**Fix.** The branch's manifest lists the commits that its base lacks. Its first use after the node holds them refreshes it. Refusing the repair was rejected: it would keep the node from being repaired without a peer.

**Test.** `TestBranchRepairedOnAnIncompleteNodeIsRefreshedWhenItsBaseReturns`.

**Cost.** An optional member in the manifest, and one refresh. After `accept-loss`, the refresh also happens if those commits return later.
