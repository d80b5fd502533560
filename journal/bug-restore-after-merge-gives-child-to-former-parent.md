# `restore` after a merge gives a child to its former parent (open)

The history tester, a model, found it on running nodes. A branch moves a visit from Ann to Bob, and deletes both under `ON DELETE SET NULL`. After the merge, restoring Ann gives her the visit.

**Cause,** from reading the code. The merge writes only the net NULL of a live child, so `restore` reads the node's older reference.

No fix was completed. `restore_after_merge_gives_child_to_former_parent.py` in `test/knownbugs` shows it.
