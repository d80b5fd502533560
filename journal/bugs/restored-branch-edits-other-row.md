# A restored branch's edit changes another row with the same key (partly open)

Found by the fault tester, a model, on running nodes. After a backup, a branch gave the key of one of its rows to another row with an equal value, and merged.
The restored branch then edited that value of the first row. Its merge showed the edit on the second row with no conflict, or erased the second row's value.

**Cause.** `hasMergedValue` took a version of the other copy's merge for the branch's own by comparing only bytes.

**Fix.** It also requires the node's row to have the identity of the branch's. Otherwise the edit opens a conflict.

Still open: a refresh between the removal of a never-merged row and the second insert discards the tombstone, so both rows have the key's default identity.
The developer, a model, found this while testing the fix, and made no further attempt.

**Test.** `TestRestoredBranchEditsARowThatALaterMergeReplaced` in `internal/history/branch`. The open case is
`test/knownbugs/testdata/restored_branch_edit_shows_on_row_inserted_after_refresh.py`, expected to fail.

**Cost.** If another node concurrently gave the key to a row with another identity, the edit conflicts too. No format changed.

**State under format 5.** A model ran the removed script `restored_branch_edit_shows_on_row_inserted_after_refresh.py` again, and the fault no longer shows.
