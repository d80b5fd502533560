# A sync with a node's own backup confirmed its commits

The operator tester, a model, found it. Only `mesh_min_replicas` excluded a peer of the node's own name. `status` and `gc` did not.

A link to such a peer now confirms nothing, and the commits that it brings are unconfirmed unless a member is known to hold them. The same holds on the other side of a link from a store under `repair`, which says so in its greeting. `TestCopyOfANodeConfirmsNothing` and `TestTemporaryStoreIsNoReplica` show it. A commit that a clone passes on stays unconfirmed until the node syncs with a member.

**Cost.** Not measured.
