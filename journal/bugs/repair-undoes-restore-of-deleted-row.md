# `repair` without a peer undid another node's `restore`

**Found by** the `operations` tester, a model. A server had received a laptop's deletion by bundle, and restored the row. `repair` committed the deletion again under a new ID, and that hid the row on every node, in a new `delete` conflict.

**Cause.** The copy is concurrent with the restore of its original. Only a revert of the original was followed up.

**Fix.** A repaired node restores each row that only such a copy hides, once it holds the original: the original hides every row that its copy does, so somebody has undone it there.
It checks after each sync and bundle, and while it serves, for at most 2% of its time. A `keep` rewrites the deletion, so a decision on the conflict stands.

**Cost.** Other nodes show the conflict until the repaired node has received the original.

**Tests.** `TestRepeatedDeletionYieldsToARestore`, and `repair_undoes_restore_of_deleted_row.py`.
