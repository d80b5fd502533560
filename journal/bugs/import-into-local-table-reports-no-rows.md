# An import into a node-local table reported no rows

**Found by** the operations tester, a model.

**Symptom.** The rows were stored, and the command said that the file had none, which invited a second import.

**Cause.** The count was that of the commit, and node-local rows make none.

**Fix.** The import counts its records.

**Test.** `TestImportCountsNodeLocalRows`.

**Cost.** None.
