# `restore` omitted a repointed child whose former parent is deleted

The history tester, a model, found it on running nodes. A branch gives a `SET NULL` child another parent and deletes that. The node deletes the former parent and merges.
Restoring the branch's parent leaves the child detached, with no conflict.

**Cause.** The merge's NULL is pending, and `recordClearedReference` records no reference for a pending NULL.

**Fix.** The merge records the reference after a pending NULL too, and `addPendingDetachments` lists the child under it. The node's NULL is a separate write,
so the restore proposes the reference in an `update` conflict.

A first version proposed the reference of another row that the branch had inserted at the child's key, which a differential fuzzer reported. Such keys are excluded.

**Test.** The scenario `pending_cleared_references`.

**Cost.** Once `gc` has removed that record, a late restore of a parent that the merge deleted from that table is refused.
