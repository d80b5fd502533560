# `restore` omitted a child whose deletion a branch had kept

The history tester, a model, found it on running nodes. A visit's `delete` conflict was resolved with `keep` on a branch. After the merge, restoring its
patient omitted the visit, with no conflict.

**Cause.** `keep` records the origin of the deletion that it repeats, and its merge did not.

**Fix.** The merge records the same origin.

**Test.** `internal/testing/sim/testdata/restores_after_branch_removals`.

**Cost.** No format changed. Speed was not measured.
