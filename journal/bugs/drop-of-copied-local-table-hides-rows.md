# The drop of a copied node-local table hid the rows of other nodes

The migrations tester, a model, found it. A migration copies only the rows of its own node. After the drop, each other node's rows were in no table and no list.

**Cause.** No conflict was derived for a dropped node-local table, because no author of a drop sees such rows.

**Fix.** The first `INSERT ... SELECT` of most columns into a newer table is recorded, and the drop says so. `mesh_local_conflicts` then lists each row, unless its node has recorded a copy since the row was written.

**Rejected.** Listing the rows after any drop: removing a cache or a session table would open a conflict for each row on each node.

**Cost.** That statement makes one commit on each node. A row that changed after a node's first copy is listed even if a second copied it, and a scoped node records no copy. An application's copy is not recognized.

**Test.** `TestDropOfACopiedLocalTableListsTheRowsOfOtherNodes`.
