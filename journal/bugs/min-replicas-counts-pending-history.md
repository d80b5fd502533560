# A wait for replicas counted a node that had only the rows

The sync tester, a model, noted it as a lead. A node that gets rows first announces their commits without confirming them. `mesh_min_replicas` counted it all the same, although it could not have passed the commit on.

Such a node now counts once it has the history. `TestPeerWithOnlyTheRowsIsNoHolder` shows it. A commit that waits for that node is acknowledged later.

**Cost.** Not measured.
