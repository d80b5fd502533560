# A state sync pruned pending history that the peer kept

The sync tester, a model, found it on running nodes. A site had a commit pending, and lacked a later one of that epoch which its peer had skipped. The state sync from that
peer pruned the pending commit, although the peer kept it, and `revert` was refused at the site. The rows were correct.

**Cause.** The join raised the epoch's `Pruned` to the sender's, and every write removed the commits through `Pruned` from the gaps.

**Fix.** A gap loses only the commits that have expired or that the node abandons, so it can lie among an epoch's kept commits.

**Test.** `TestStateSyncThatSkipsACommitKeepsEarlierOnesPending`.

**Cost.** If no peer has such a commit, it stays pending until a request for it is refused.
