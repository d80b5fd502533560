# Without a server, a photo stayed on its writer for good

**Found by** a reviewer, a model, in the manual. If no node had `--advertise`, `sync` succeeded and no other disk ever got a lazy value.

**Cause.** Only servers took offers.

**Fix.** While neither end knows of a server, a writer offers its values to each full peer, which stores and pins them, and `sync` waits for that. The copy confirms nothing, so `Only here` keeps counting the value.
The first server gets it from either node.

**Rejected.** Treating every full node of such a cluster as a server: each laptop would download all values, and never trim its cache again.

**Cost.** Such a laptop stores the values that its direct peers wrote. Bundles between two such nodes are unchanged.

**Test.** `TestClusterWithoutAServerCopiesLazyValues`.
