# A restored server kept another address

The fleet tester, a model, found it. A server compared its address with the cluster's only at its start. Restored with no peer in reach, it committed nothing, and a later address then arrived and stayed.

It now publishes its address whenever another arrives. It replaces each address once in a process, so two running copies of one node do not commit for ever. `TestRestoredServerPublishesItsAddressAgain` shows it.

**Cost.** Not measured.
