# `restore` after a merge omits a repointed child (open)

The history tester, a model, found it on running nodes. A branch gives a visit another parent and deletes that. After the merge, restoring it leaves the reference NULL.

**Cause,** from reading the code. The merge writes only the net NULL of a live child.

No fix was completed. `restore_after_merge_omits_repointed_set_null_child.py` in `test/knownbugs` shows it.
