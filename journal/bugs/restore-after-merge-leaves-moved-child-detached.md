# `restore` after a merge left a moved child detached

A fixer, a model, found it in the simulator, and repeated it on running nodes. A branch changes the key of a `SET NULL` child and deletes its parent. After the merge, `restore`
returned the parent, and the reference stayed NULL, with no conflict.

**Cause.** The merge wrote only net changes, so no record had the reference that the NULL under the new key replaced.

**Fix.** The merge [records the cleared reference](restore-after-merge-gives-child-to-former-parent.md), also under a new key.

**Test.** The scenario `merged_cleared_references`.

**Cost.** A history record under the new key.
