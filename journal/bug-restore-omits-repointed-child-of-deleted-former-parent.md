# `restore` omits a repointed child whose former parent is deleted

The history tester, a model, found it on running nodes. A branch gives a `SET NULL` child another parent and deletes that. The node deletes the former parent and merges.
Restoring the branch's parent leaves the child detached, with no conflict.

**Cause.** The merge's NULL is pending, and `recordClearedReference` records no reference for a pending NULL.

**Fix.** Open, and not attempted. A `Detachment` holds one prior reference, and this child has two.

**Test.** `test/knownbugs/testdata/restore_omits_repointed_child_of_deleted_former_parent.py`, which is expected to fail.
