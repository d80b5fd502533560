# A stale peer ends a restored server's wait for lost commits

Open. The operator tester, a model, noted it as a lead, and it repeated on running nodes.
The server answered without its last row, until it synced with a peer that held it.

**Cause.** A backup cannot name later commits, so `reduceLossLocked` ends the wait after it has caught up with any peer.

**No fix was tried.** Waiting for every member would refuse SQL while one laptop is offline.

[`stale_peer_ends_lost_commits.py`](../test/knownbugs/testdata/stale_peer_ends_lost_commits.py) shows it.
