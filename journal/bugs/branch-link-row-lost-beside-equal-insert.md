# A merge did not record a key-only row that the node had too

Found by the core tester, a model. The branch and the node inserted one link row. Reverting the node's insert after the merge removed
it, with no conflict.

**Cause.** For a key that is shown, a merge wrote only cells, and such a table has none.

**Fix.** The merge writes an [affirmation](branch-resolutions-delete-both-duplicates.md), which a revert treats as an edit. An
effective presence version was rejected, because the revert of the merge would then have opened a conflict.

**Test.** `TestMergeRecordsKeyOnlyRowThatNodeHasToo` in `internal/history/branch`.

**Cost.** Not measured.
