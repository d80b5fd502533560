# The servers collected a photo that a laptop's branch showed

**Found by** the `values` tester, a model, as a lead. A laptop made a branch without holding a photo. The photo was deleted on the node and collected on the servers, and the branch could never read it.

**Cause.** A branch is private, so no server keeps a value for it. The laptop fetched only what a statement read, and could drop that from its cache.

**Fix.** A laptop fetches and pins the values that a branch shows and its tables no longer do: after each `sync`, and hourly on a lasting link. The retention period is the time that it has for this.

**Limit.** A laptop that makes a branch offline and meets no server for the whole retention period cannot be helped: nobody else knows of the branch. The read then fails and names the row.
Fetching everything at the branch's creation would download gigabytes, and is impossible offline.

**Cost.** With branches and a lazy column, each such sync opens the branches and scans those tables twice.

**Test.** `TestBranchOfALaptopKeepsValuesThatTheServersCollect`.
