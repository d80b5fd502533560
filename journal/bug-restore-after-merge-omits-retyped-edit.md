# `restore` after a merge omits a retyped edit (open)

The history tester, a model, found it on running nodes. After an edit, two retypes and a deletion on a branch, `restore` shows the old value.

**Cause,** from reading the code. `findLastEdit` ignores a retype's conversion even if it converted an unmerged edit.

No fix was completed. `restore_after_merge_omits_retyped_edit.py` in `test/knownbugs` shows it.
