# `show` misreported a late commit

Found by the sync tester, a model. On a server that had collected the prior values, a laptop's `REPLACE` showed as an insert, and its update
without the value before, with no notice.

**Cause.** The error for collected values was dropped.

**Fix.** The row is marked `incomplete` in the API, and says so on the command line and in the console. So does a row's history.

**Test.** `TestHistoryReportsWhatIsPruned` in `internal/history`.

**Cost.** Not measured.
