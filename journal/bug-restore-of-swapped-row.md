# `restore` after an exchange of two keys

`TestWideIntentHistories` found two faults, and running nodes showed both. One node exchanges the keys of two rows, so after a concurrent
deletion a key has the deletion of one row and the live version of another.

**Fixed: both rows are deleted, and `restore` of one omitted its children.** It read only the deletions of its present key, which were the other
row's. It now finds the row's previous keys, by one scan of the table's moved rows, and restores the children of the deletions there. `gc` keeps
them. The test is in `internal/sim/testdata/moved_parents`. The scan's cost was not measured.

**Open: one row is deleted, and the revert of its `restore` leaves it shown.** The revert writes one deletion, for the key's later row, and repeats
the earlier row's only as a pending version. That hides no moved row. No fix was tried; the next step is to write it as an effective deletion of its
own generation. `reverted_restore_shows_swapped_row.py` is expected to fail.
