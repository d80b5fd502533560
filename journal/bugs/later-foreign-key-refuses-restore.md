# A foreign key that closed a cycle after `gc` made `restore` refuse

**Found by** the merges tester, a model. `gc` had kept the rows and children of 300 conflicts. After `ADD FOREIGN KEY`, 15 were refused.

**Cause.** For each key in a cycle, [a restore refuses](restore-omits-children-after-interrupted-collection.md) if a marker has the parent's digest. `gc` keeps the rows with equal digests only if the cycle exists by then.

**Fix.** Only the newest key of a cycle is treated so. The others form no cycle, and `gc` collects their parents first. A later key changes neither.

**Rejected.** Keeping the rows with equal digests for every key: one conflict would then retain most of a large deletion.

**Cost.** `gc` searches for a cycle from each foreign key; it was not timed. An interrupted `gc` of an earlier build can have used another order, and a restore after it can still omit a child in a cycle of several tables.
That was read, and not run.

**Tests.** `later_foreign_key_cycle_refuses_restore.py`, and `TestRestoreAfterInterruptedCollectionOmitsNoChild` for the order.
