# `restore` omitted a child after a reapplied merge

The history tester, a model, found it on running nodes. A branch and the node both delete a parent, which sets a reference to NULL. The merge is reverted,
and so is that revert. `restore` then left the child detached, also one that the branch had deleted and the merge had kept. be1e750 did not.

**Cause.** `TraceDetachment` took each pending NULL with an origin for a separate assignment. The second revert writes the NULL of the merge's cascade with the merge as its origin.

**Fix.** `repeatsMergedCascade` reads the version that the merge wrote, which has no origin if it is a cascade's.

**Test.** The scenario `restores_after_reapplied_merges`.

**Cost.** None.
