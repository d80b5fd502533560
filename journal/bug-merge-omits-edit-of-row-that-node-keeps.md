# A merge omits the edit of a row that the node keeps (open)

The history tester, a model, found it on running nodes. A branch edits and deletes a row while the node edits another column. The branch's edit is neither shown nor in a conflict.

**Cause,** from reading the code. `addLastValues` skips a pending deletion.

No fix was completed. `merge_omits_edit_of_row_that_node_keeps.py` in `test/knownbugs` shows it.
