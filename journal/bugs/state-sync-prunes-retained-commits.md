# A state sync pruned commits that its receiver retained

The sync tester, a model, found it. The log held a suffix of each epoch. When a sender had pruned a commit that the receiver lacked, the receiver also pruned its own earlier commits of that epoch, seconds after they had arrived. Giving up pending history did the same.

An epoch's record now has a second bound: how many of the commits before the unbroken suffix have not expired here. The log keeps those that it has, reads check their presence, and entries are not combined across a skipped commit. Sync serves them [only as pending history](sync-omits-kept-history.md). A first version made a revert fail when its review list read across such a commit, which the tester's random runs showed; the list now searches the index then. A diff across one is refused.

`TestStateSyncKeepsTheCommitsThatItsReceiverHolds`, `TestRevertOfAKeptCommitSparesASkippedEdit` and `TestReviewOfAKeptCommitListsRowsOnBothSidesOfASkippedOne` show it. The record gained an optional field in format 3. Rebuilding a damaged log still drops the kept commits.

**Cost.** Not measured.
