# An import refused the node's own export of a `FLOAT(M,D)`

The clients tester, a model, found it on running nodes. A `FLOAT(10,2)` was exported as 1234567.88, which then did not "fit exactly".

**Cause.** `checkFloat` accepted only the shortest text of a `FLOAT`, 1234567.9, but an export writes `D` fractional digits.

**Fix.** It also accepts the number that the column would show.

**Cost.** None known.

**Test.** `TestReadsExportedTextOfScaledFloat`.
