# A preview named the wrong patient

Found by the console tester, a model. After a renumbering or a replacement, a preview listed one patient as both deleted and restored.

**Cause.** The console loaded each label by key, which leads to the row that has the key now.

**Fix.** The preview's `row_texts` holds the texts of each affected row. A deleted row whose key gets a conflict is described as hidden.

**Tests.** `TestConsolePreviewNamesTheRowsOfARenumberedMerge`, `TestConsolePreviewNamesTheRowThatARestoreHides`.
