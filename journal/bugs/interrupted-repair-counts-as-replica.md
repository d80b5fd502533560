# An interrupted `repair --peer` counted as a replica

The second operator tester, a model, committed with `mesh_min_replicas = 1` while the only peer ran `repair --peer`, and then interrupted the
repair. The commit was acknowledged, and only its own node held it.

`repair` synced its temporary store as a full member, whose announcements confirm commits, and deleted that store on any error. Its greeting now
says that the store is temporary, and the peer counts nothing that it holds. The sync after the replacement confirms as usual.
`TestTemporaryStoreIsNoReplica` in `internal/sync/peer` shows it. The greeting has one more field.

**Cost.** Not measured.
