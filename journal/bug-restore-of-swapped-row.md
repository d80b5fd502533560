# `restore` after an exchange of two keys

`TestWideIntentHistories` found it, and running nodes showed it too. One node exchanges the keys of two rows. If another deletes both, `restore` of one omits
the children of its `UNIQUE` value. If it deletes one, the revert of the `restore` leaves that row shown.

**Cause.** Each key then has the deletion of one row and the live version of another. In the first case the restored row is deleted by the other row's deletion,
and its own is at a key of which it records only a hash. In the second the revert writes one deletion, for the later row, so nothing hides the moved one.

**Not fixed.** Widening `AddMovedChildren` fixed the shapes in which the moved row is only hidden, but it is not reached for a deleted one. The next step is to
find the previous key by a scan of the table's moves, and to write the superseded deletions again under their own generations.

**Test.** `restore_of_swapped_row_omits_children.py` and `reverted_restore_shows_swapped_row.py` are expected to fail.
