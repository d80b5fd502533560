# A merge detaches the new child of a parent with a changed value (format 3)

[Row identity](../row-identity-redesign.md) fixed this. The entry describes the earlier rules.

The history tester, a model, found it on running nodes. A branch gives Bob a visit and deletes him. The node changes his referenced value. The merge keeps him, and leaves
the visit detached with no conflict. So it does if the branch added the referenced column, or if that is generated and the node edited the row.

**Cause,** from reading the code. `addViewReference` does not know the value that the parent had at the branch's base.

No fix was attempted. `merge_detaches_new_child_of_recoded_parent.py` in `test/knownbugs` shows it.

**State under format 5.** A model ran the removed script `merge_detaches_new_child_of_recoded_parent.py` again, and the fault no longer shows.
