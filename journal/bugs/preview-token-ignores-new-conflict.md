# A merge or revert committed although its effect had changed

**Found by** the console tester, a model.

**Symptom.** After an edit of a previewed cell, the confirmed merge opened a conflict instead of making the previewed update.

**Cause.** The token left out each write's priority on purpose, so that a bulk change could be confirmed on a busy node.

**Fix.** The token covers the priorities.

**Test.** `TestConsoleRefusesAMergeWhosePreviewedUpdateBecameAConflict`.

**Cost.** A guarded request must be previewed again whenever one of its cells is first edited meanwhile.
