# A state sync prunes pending history that the peer keeps (open)

The sync tester, a model, found it on running nodes. A site has a commit pending, and lacks a later one of that epoch which its peer has skipped. The state sync from that
peer prunes the pending commit, although the peer keeps it, and `revert` is refused at the site. The rows are correct.

**Cause**, by reading. `addEpoch` raises `Pruned` to the sender's, and `writeLog` removes every commit through `Pruned` from the gaps.

**Not fixed**, and no change was tried. Pruning and backfill assume that no gap lies below `Pruned`. A fix must allow that, or fetch pending history before the state sync.

**Test.** `test/knownbugs/testdata/state_sync_prunes_history_that_the_peer_retains.py`, which is expected to fail.
