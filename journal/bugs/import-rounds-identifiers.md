# An import stored rounded numbers

**Found by** the workflows and record testers, both models.

**Symptom.** `1.23457E+11` became 123457000000 in a `DECIMAL(15,0)`. If a narrower type arrived during the upload, 0.125 became 0.1.

**Cause.** Only integer types refused scientific notation. The checks used the table of the request's start, and the load that of a later snapshot.

**Fix.** A `DECIMAL` refuses an exponent that appends zeros, and a `DOUBLE` an integer that it would round. After the last record, the import compares the column types with the present ones, and fails with 409 if one differs.

**Rejected.** Refusing every positive exponent, which also refused the exact `1.25025E+03`.

**Test.** `TestRefusesWhatItWouldChangeOrSkip`, `TestImportFailsIfATypeChangesDuringTheUpload`.

**Cost.** None.
