# A merge's preview said that later edits stay visible, and they did not

Found by the console tester, a model. A branch narrowed one column and dropped another, in which main had newer values.

**Cause.** The preview compared no values across a schema change, and its note was fixed text.

**Fix.** Each opened `schema` conflict has the `removed_value`, which the dialog lists.

**Test.** `TestConsolePreviewListsTheValuesThatAMergeRemoves`.
