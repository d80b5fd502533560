# `WITH CONSISTENT SNAPSHOT` omitted the branch

The clients tester, a model, started such a transaction on a branch, and read a later commit. The statement took only the node's snapshot.

It now takes that of the current branch too. Another branch is still read as of its first use, since holding all would block each refresh.
`TestConsistentSnapshotCoversCurrentBranch` in internal/sql/engine shows it.
