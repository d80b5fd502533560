# `restore` after a merge undoes a cleared reference (open)

The history tester, a model, found it on running nodes. After a refresh and a merge, `restore` overwrites a NULL that the branch had assigned. be1e750 does not.

**Cause,** from reading the code. `isRemovedWith` counts any operation of a refresh on the parent as its removal.

No fix was completed. `restore_after_merge_undoes_cleared_reference.py` in `test/knownbugs` shows it.
