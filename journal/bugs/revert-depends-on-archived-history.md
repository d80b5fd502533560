# A revert depended on whether history was archived

Found by the history tester, a model. After many edits of a row whose key had been reused, a revert opened a conflict for a cell that nobody
had changed.

**Cause.** The rules read only the records inside the row, and took an archived generation for another row.

**Fix.** A revert gives the draft the whole history of a row that has an archive.

**Test.** `TestRevertReadsArchivedHistory` in `internal/history`.

**Cost.** A revert reads the archive of each row that has one. Not measured.
