# A store that had lost all its files passed for a new one

The record tester, a model, found two cases. After a sync had refilled a node's lost store, `verify` and `repair` found no damage, and a branch that was based on an unsent commit
could never merge. A branch whose directory was emptied passed `verify`, and merged as "nothing to commit".

**Cause.** Opening a directory without a database creates one, and recorded nothing. Only a branch's missing directory was reported.

**Fix.** `LacksDatabase` precedes both. Such a branch is unreadable. Such a node, if it has branches, records a finding, so `repair` reads their copies of its commits,
and says that others may be lost. A node without branches has nothing to salvage, and still only needs a sync.

`TestLostStoreIsReportedUntilRepairHasReadTheBranches` and `TestEmptiedBranchStoreIsReported` show it.

**Cost.** A node with branches fails `/health` after the loss of its store, until `repair`.
