# The deletion of an evicted row makes a laptop download its whole scope

**Found by** measuring [what the fixes cost](../cost-of-format-5.md). A scoped laptop's return downloaded 18.3 MB instead of 3.7, and took 6.4 to 8.2 s instead of 2.6 to 2.9. Its rows were right, so no test failed.

**Cause.** A laptop can download before its large upload. If that download evicts a row which the laptop has deleted, the fix in 3860e278 marks the deletion as outside, so that no revert shows the row.
After the upload the server omits that record, as one that the laptop has computed. The mark changed the record's checksum, and one wrong checksum asks for the whole scope.

**Fix.** An omitted record has no such mark on the server, so the laptop removes it before it compares. The result is what the whole download stored.

**Failed attempt.** Leaving an empty list of marks in place of none gave the record wrong derived counts, which the test's verification showed.

**Test.** `TestDeletionOfEvictedRowNeedsNoWholeCopy`. With `meshbench return --scoped --clinics 10 --scale 0.3`, the download fell from 5.66 MB to 1.22 MB, which format 4 has too.
