# A merge detached a renumbered child of a kept parent

The history tester, a model, found it on running nodes. A branch gives a `SET NULL` child another key and deletes its parent. The node's edit keeps the parent,
but the child is NULL, with no conflict. So is a child that the branch inserted, or gave that parent.

**Cause.** `keepChildren` finds only rows that refer to the parent on the node, and the node has no row at the child's new key.

**Fix.** `keepClearedReferences` finds the parent by the commit that removed it and the value that it had before that commit. If the removal is pending, the merge writes
the reference to the node's row, with that row's identity, above a pending NULL. It writes none if the node's row at the parent's key can be another.
If the node has cleared the child's reference to another parent, the branch's is pending, in an `update` conflict.

A first version also attached the renumbered copy of a child that the node had detached under its old key, which a differential fuzzer reported. `findViewReference` excludes it.

**Test.** The scenario `new_children_of_kept_parents`.

**Cost.** A merge traces the children with a NULL reference once more.
