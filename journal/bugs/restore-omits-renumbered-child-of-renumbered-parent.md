# `restore` omitted a renumbered child of a renumbered parent

The history tester, a model, found it on running nodes. A branch gives a parent and its `SET NULL` child other keys, and deletes the parent.
After the merge, `restore` leaves the child detached, with no conflict.

**Cause.** `readFormerReference` is empty for a moved child, and `isUnchanged` is false for a moved parent, so the merge records no reference.

**Fix.** The merge records the value that the parent has on the node. Several parents can have held the branch's value, so `indexViewReferences`
identifies each by the commit that removed it and the value that it had before that commit.

**Test.** The scenario `cleared_references_of_changed_parents`.

**Cost.** The merge stores one more value for each column of such a reference.
