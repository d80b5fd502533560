# Open: deleting one's own new row hides another node's row

The history tester, a model, found it on running nodes, in an unreleased fix. Two nodes inserted key 1. One gave its row key 2, and the other
deleted its own. Both rows are hidden, and conflicts hold the moved one.

**Cause.** A row is identified by key and generation, which concurrent inserts share. A deletion does not record which insert it removed.

**Fix.** None. `restore` shows the row. The deletion would need to record the identity of the row. The rule was kept, because without it every deleted
row returns after a concurrent key update.

Only the deletion's author knows which insert it removed, and a deletion marker already takes up to its 16 bytes. Reading that insert from the operation instead would show
other rows after `gc` than before.

**Test.** `test/knownbugs/testdata/deletion_of_other_insert_hides_moved_row.py`, expected to fail.

**Cost.** docs/concepts/conflicts.md states the behavior.

A second look found no other rule. The mover can name its insert, but a pruned deletion cannot be shown not to depend on it. A flag for "deleted on the node that inserted it" would show a
deleted row wherever two nodes had inserted the same one.
