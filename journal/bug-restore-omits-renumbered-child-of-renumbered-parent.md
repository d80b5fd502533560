# `restore` omits a renumbered child of a renumbered parent

The history tester, a model, found it on running nodes. A branch gives a parent and its `SET NULL` child other keys, and deletes the parent.
After the merge, `restore` leaves the child detached, with no conflict.

**Cause.** `readFormerReference` is empty for a moved child, and `isUnchanged` is false for a moved parent, so the merge records no reference.

**Fix.** Open, and not attempted. The merge would have to translate the reference to the node's value, although several parents can have held the branch's.

**Test.** `test/knownbugs/testdata/restore_omits_renumbered_child_of_renumbered_parent.py`, which is expected to fail.
