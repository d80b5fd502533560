# `restore` after a merge omitted a repointed child

The history tester, a model, found it on running nodes. A branch gives a visit another parent and deletes that. After the merge, restoring the parent left the reference NULL.
So it did for a child that the branch had inserted or given another key.

**Cause.** The merge wrote only the net NULL of a live child, and nothing if the node's reference was NULL too.

**Fix.** The merge [records the cleared reference](restore-after-merge-gives-child-to-former-parent.md), and for that writes a NULL over a NULL too.

**Test.** The scenario `merged_cleared_references`.

**Cost.** That NULL conflicts with a concurrent edit of the reference, as it does without a branch.
