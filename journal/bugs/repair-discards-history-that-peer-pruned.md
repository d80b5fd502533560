# `repair` discarded history that its peer had pruned

The operator tester, a model, found it on running nodes. After `repair --peer` for one unreadable block, a deletion within the node's retention period could no longer be reverted anywhere.

**Cause.** The new store starts with the peer's state sync, and then skipped every readable commit that this covered.

**Fix.** The new log leaves its first positions free, and gets those commits there, as commits that a state sync has kept. Each readable row of the old store is joined with the new
one, as that state sync would have done. If the old store does not open, the rows get the history records of those commits from its files, and the stored state
with the highest clock stands for the old row.

**Test.** `TestRepairKeepsTheHistoryThatThePeerHasCollected`.

**Cost.** Such a repair opens a second copy of the old store, and reads every row of both; not measured. The kept commits count their age from the repair.
