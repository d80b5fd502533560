# A claim on a dead or slow link blocked a peer that had pruned those commits

The replication tester, a model, cut a link during a relay and ran `gc` on the hub. The clinic then received nothing for 297 s over a working link. Likewise, a sync with a fast server
waited for a colleague's download at 20 kB/s.

**Cause.** No request moves to a peer that has announced expired commits, and no state sync started from it, because those commits counted as requested. Only the 5-minute `resumeTimeout` ended that.

**Fix.** Where a request would move if such a peer could take it, a state sync from that peer starts. The request goes on beside it.

**Rejected.** Abandoning the request, as after a `Pruned` answer. The peer omits the epochs before its expired commits, so the node cannot tell whether it holds a given request.
A wrong guess would drop a partial segment every second, for ever.

**Cost.** If both peers are behind one slow uplink, the rows can cross it twice until the first transfer ends. That was not measured.

**Tests.** `TestSlowRequestDoesNotHoldBackAPeerThatHasPruned` and `TestCutRelayResumesAfterItsSourceHasPruned`. The two scripts now finish in under a second.
