# A reassigned laptop could never sync with its new colleagues

**Found by** the scoped simulator, once it had reassignments. The error told the user to run `repair`. Format 4 has it too.

**Cause.** A laptop's graph keeps the nodes of its former scope. A colleague that lacked those took their commits for the other's tail, and requested them.

**Fix.** A server gives each member of a scope the nodes that any member has held in a request to this process. The error names this cause too.

**Rejected.** Deriving those nodes from the history of assignments needs no request, but in time gives each scope most of the cluster's nodes.

**Cost.** A scope's downloads and requests name the nodes of its members' former scopes. The open case below can now also meet two of the colleagues.

**Open.** The sync still fails if the colleague's base is no older, and it downloaded before that server's process saw the reassigned laptop. Its next download ends that. `reassigned_laptop_refuses_earlier_colleague.py` shows it.
A complete fix would compare only the tails.

**Tests.** `TestScopeGetsTheNodesThatAReassignedMemberHolds`, `reassigned_laptop_cannot_sync_with_colleague.py`.
