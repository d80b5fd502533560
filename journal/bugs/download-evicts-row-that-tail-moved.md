# A colleague's download hid a row that the laptop had moved within its scope

**Found by** the record tester, a model, for a visit that had been replaced earlier, and for an allergy whose primary key contains the patient.

**Cause.** The install refused such an eviction only if the whole record left, and recognized the move by the shape of its operation.

**Fix.** It compares each row's references with and without the tail, and refuses the download if a moved row is then outside.

**Test.** `TestDownloadDoesNotEvictRowThatTheTailHasMoved`.
