# `restore` after a merge undid a separate detachment

The history tester, a model, found it on running nodes. A branch cleared a visit's doctor, and deleted that doctor later. After the merge, restoring the
doctor gave the reference back.

**Cause.** One commit, the merge, had made both changes, so the `NULL` passed for the deletion's.

**Fix.** The merge records the branch's transaction as the origin of such a `NULL`, as it does for a separate deletion.

**Test.** `internal/testing/sim/testdata/restores_after_branch_removals`.

**Cost.** No format changed. Speed was not measured.
