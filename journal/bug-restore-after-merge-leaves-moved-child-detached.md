# `restore` after a merge leaves a moved child detached (open)

A fixer, a model, found it in the simulator, and repeated it on running nodes. A branch changes the key of a `SET NULL` child and deletes its parent. After the merge, `restore`
returns the parent, and the reference stays NULL, with no conflict. After the same statements on the node, it returns.

**Cause,** not traced. The merge writes only net changes, so probably no record has the reference that the NULL under the new key replaced.

No fix was tried. `restore_after_merge_leaves_moved_child_detached.py` in `test/knownbugs` shows it.
