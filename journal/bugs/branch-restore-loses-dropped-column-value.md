# A row restored on a branch lost its values in dropped columns

Found by the core tester, a model. After the merge and a revert of the drop, the column was NULL.

**Cause.** The merge omitted the values that the restored row took along.

**Fix.** The fix of key updates under a dropped column, `Draft.carryMovedValues`, also delivers these.

**Test.** `TestMergedRestoreKeepsValueOfDroppedColumn` in `internal/history/branch`.

**Cost.** Not measured.
