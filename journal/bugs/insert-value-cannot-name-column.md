# An inserted value that names an earlier column fails with error 1054 (open)

Found from a lead of the clients tester, a model, by comparing `INSERT INTO t VALUES (7, 3, a * 2)` with MySQL.

**Cause.** The table's columns are not in the scope of `VALUES`.

**Open.** No fix was tried.

**Test.** `test/knownbugs/testdata/insert_value_cannot_name_column.py`, which is expected to fail.
