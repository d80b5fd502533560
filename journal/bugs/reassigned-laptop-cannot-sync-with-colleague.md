# A reassigned laptop could never sync with its new colleagues

**Found by** the scoped simulator, once it had reassignments. The error told the user to run `repair`. Format 4 has it too.

**Cause.** A laptop's graph keeps the nodes of its former scope. A colleague that lacked those took their commits for the other's tail, and requested them.

**Fix.** A server gives each member of a scope the nodes that any member has held in a request to this process. The error names this cause too.

**Rejected.** Deriving those nodes from the history of assignments needs no request, but in time gives each scope most of the cluster's nodes.

**Cost.** A scope's downloads and requests name the nodes of its members' former scopes.

**Second fix.** That set depended on the order of requests, and was lost in a restart. The operator tester, a model, showed that it stopped two laptops which had never moved, unlike format 4. The nodes now follow from the assignments,
so a later base has all those of an earlier one. A former scope contributes only the nodes that it had at the move, which the moved laptop holds anyway; that avoids the rejected growth.

**Open.** A node that joins the former scope after the move can reach the moved laptop through a server that lacks the move. The first fix remains for that, and depends on the order of downloads: `late_member_of_former_scope_blocks_colleague.py`.
A complete fix would compare only the tails, but a tail's parents can be such nodes' commits.

The laptops tester, a model, found a regression of the second fix: a base of format 4 lacks a former member that a later download of the same commits has, and neither replaces the other
(`upgrade_after_reassignment_blocks_sync_of_other_laptops.py`). A download after any further commit ends that. The fix stays, since the earlier fault needed no upgrade. There was no time to make a base replace one with equal commits.

**Tests.** `TestScopeGetsTheNodesThatAReassignedMemberHolds`, `reassigned_laptop_cannot_sync_with_colleague.py`, `reassigned_laptop_refuses_earlier_colleague.py`,
`reassignment_blocks_sync_of_other_laptops.py`, `reassignment_and_restart_block_sync_of_other_laptops.py`.
