# In `UPDATE IGNORE`, a later assignment reads the NULL that a `NOT NULL` column stores as 0

Found from a lead of the clients tester, a model, by comparing `UPDATE IGNORE t SET a = NULL, b = a + 4` with MySQL.

**Cause.** `completeRow` replaces the NULL after all assignments.

**Open.** No fix was tried.

**Test.** `test/knownbugs/testdata/update_ignore_reads_unreplaced_null.py`, which is expected to fail.
