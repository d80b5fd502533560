# Adding a `JSON NOT NULL` column to a table with rows fails with error 1048 (open)

Found from a lead of the clients tester, a model, by comparing `ALTER TABLE t ADD COLUMN j JSON NOT NULL` with MySQL.

**Cause.** Not confirmed; `Type.GetZero` appears to have no implicit default for JSON.

**Open.** No fix was tried.

**Test.** `test/knownbugs/testdata/add_not_null_json_column_is_refused.py`, which is expected to fail.
