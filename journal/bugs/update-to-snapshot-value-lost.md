# An UPDATE to the snapshot's value was acknowledged and not stored

**Found by** the SQL tester and the fault tester, both models.

**Symptom.** A transaction assigned the value that its snapshot showed, after another commit had changed the row. `COMMIT` succeeded and the
other value stayed.

**Cause.** The library skips a row that compares as equal, so the commit never validated it.

**Fix.** A matched row that does not change is locked, so the commit fails with error 1213, or an autocommit statement runs again.

**Failed attempts.** Writing the row again would also validate it, but would count its whole size toward the limit.

**Test.** `TestUpdateToSnapshotValueIsValidated`.

**Cost.** Each such row adds its key to the transaction, where it counts toward the size limit, and is read again at commit. Not measured.
