# A merge deletes a kept row's children after the node dropped their key

The core tester, a model, found it on running nodes. No conflict holds them.

**Cause.** A merge found a kept row's children by the node's indexes, and no index lists the references of a dropped foreign key or table. Seed 15638 of
`TestWideIntentHistories`, in which the node dropped the child's table, had the same cause. So had the revert of a `restore`.

**Fix.** The children are now found among the rows that the merge or revert removes or detaches, by one rule for live foreign keys and those that
either side dropped. A key whose drop the branch had seen before all of its work relates no rows, as for `restore`. A child whose referring column
the node dropped too is still not recognized.

**Test.** `internal/testing/sim/testdata/kept_former_children`, and `TestWideIntentRegressions`.

**Cost.** If a merge keeps or deletes a parent, it reads each removed row of the child tables once more for each foreign key. Speed was not measured.
