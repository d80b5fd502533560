# Reverting the merge of a repeated drop opened needless conflicts

A model that corrected branch merges noted it, and a scenario repeated it. A branch undid a drop, wrote to the table or column and dropped it again. The revert of its merge opened a
`schema` conflict for each of those rows.

**Cause.** The merge has no restore or drop to invert, only [an acceptance](repeated-branch-drop-covers-every-drop.md), which covers its own commit. The revert wrote to a dropped object without one.

**Fix.** The revert repeats that acceptance, for the same drops.

**Test.** The last scenario of `internal/testing/sim/testdata/branch_repeated_drops`.

**Cost.** No further format changed. Speed was not measured.
