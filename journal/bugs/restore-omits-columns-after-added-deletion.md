# `restore` returned a row without some of its columns

Found by `TestRandomHistories` with 8,000 seeds. A restored row showed NULL in columns that had values.

**Cause.** There were two. A deletion that a revert or merge adds beside another was taken for the one that removed the row, if it also
superseded a cell. And a row that only pending presence versions kept alive was taken for an earlier row of its key.

**Fix.** A deletion that superseded no presence stands for the last real one. A pending presence version names the row if the deletion
removed it together with that row's values.

**Test.** `TestRestoreIsWholeAfterRevertOfDeletedRowAndItsEdit` in `internal/history`, and seeds 4592 and 4979.

**Cost.** Not measured.
