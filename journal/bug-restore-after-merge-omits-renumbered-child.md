# `restore` after a merge omits a renumbered child (open)

The history tester, a model, found it on running nodes. A branch updates a child's key, is refreshed, and deletes the parent. After the merge, `restore` returns the child under neither key. be1e750 passes the script.

**Cause,** from reading the code. `listRemovals` seems not to follow a move that a refresh wrote.

No fix was completed. `restore_after_merge_omits_renumbered_child.py` in `test/knownbugs` shows it.
