# A merge detaches a renumbered child of a kept parent

The history tester, a model, found it on running nodes. A branch gives a `SET NULL` child another key and deletes its parent. The node's edit keeps the parent,
but the child is NULL, with no conflict. So is a child that the branch inserted, or gave that parent.

**Cause.** `keepChildren` finds only rows that refer to the parent on the node, and the node has no row at the child's new key.

**Fix.** Open, and not attempted. `KeptColumns` only makes the NULL pending. The merge would also have to write the cleared reference, with its marks.

**Test.** `test/knownbugs/testdata/merge_detaches_renumbered_child_of_kept_parent.py`, which is expected to fail.
