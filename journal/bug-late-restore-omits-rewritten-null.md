# A late `restore` omits a child whose `NULL` was written again (open)

The history tester, a model, found it on running nodes. After `gc`, the child's reference stays `NULL`, with no conflict.

**Cause,** from reading the code. A key update or a write of the column's group writes the `NULL` again without the marks of the cleared reference.
The marks of a sibling lift the refusal that the sibling used to cause.

**Not fixed.** There was no time for an attempt.

**Test.** Expected to fail: `late_restore_omits_renumbered_set_null_child.py`, `late_restore_omits_set_null_child_after_group_write.py`.
