# The revert of a copy undoes an offline deletion (open)

The history tester, a model, found it on running nodes. A merge copies a table into an existing one and drops it. A laptop deletes a copy while the server reverts the merge.
The original is then shown, with no conflict.

**Cause.** The revert deletes the copy too, and two deletions agree. If the merge had created the table, its drop would conflict with the laptop's write.

No fix was tried. It needs a merge rule that relates a row of one live table to a deletion in another.

`revert_of_copy_loses_offline_deletion.py` in `test/knownbugs` shows it.
