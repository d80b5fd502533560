# A stale laptop ended a restored server's wait for lost commits

The operator tester, a model, noted it as a lead, and it repeated on running nodes.
The server answered without its last row, until it synced with a peer that held it.

**Cause.** A backup cannot name later commits, and `reduceLossLocked` ended the wait after it had caught up with any peer.

**Fix.** The loss durably lists the members that the node has caught up with. It ends once they include another server, or every member
that is not revoked. A laptop that returns some lost commits is not enough, because another can hold later ones.
[A stale server](bug-stale-server-ends-lost-commits.md) still ends the wait.

`TestRestoredServerWaitsForEachLaptop` shows it, and `TestRestoredServerNeedsNoLaptopAfterAnotherServer` covers the other rule.

**Cost.** Without another server, a restored node refuses SQL while one member is away, until `accept-loss` or that member's revocation.
The stored loss has two more optional fields.
