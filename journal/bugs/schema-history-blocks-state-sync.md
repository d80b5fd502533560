# A long schema history prevented every join

The access tester, a model, found it: after 70 versions of a 1 MB view, no node could join, even once the view was dropped. A manifest holds every schema change ever made, and the receiver refused one above 128 MiB.

The limit is now 1 GiB, that of a commit, and is in docs/reference/limits.md. `TestManifestHoldsALongSchemaHistory` shows it. Nothing refuses a schema change that passes the new limit, since nodes that are apart could pass it together. Every node holds that history in memory, so memory runs out at about the same size.

**Cost.** Not measured.
