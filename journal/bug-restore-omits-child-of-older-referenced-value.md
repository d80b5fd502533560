# `restore` omits a child that was deleted under an older referenced value (open)

A fixer, a model, found it in the simulator, and repeated it on running nodes. One node changes a referenced `UNIQUE` value and deletes the row. Another adds a child under the
older value, and deletes the row too. `restore` returns the row without that child, and with no conflict.

**Cause,** from reading the code. A tombstone has one last value for each column, and children are searched only under that and under a surviving edit, not under the
value that each deletion removed.

No fix was tried. `restore_omits_child_of_older_referenced_value.py` in `test/knownbugs` shows it.
