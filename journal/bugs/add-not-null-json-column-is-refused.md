# Adding a `JSON NOT NULL` column to a table with rows fails with error 1048

Found from a lead of the clients tester, a model, by comparing `ALTER TABLE t ADD COLUMN j JSON NOT NULL` with MySQL.

**Cause.** Not confirmed; `Type.GetZero` appears to have no implicit default for JSON.

**Fix.** Existing rows get JSON `null`. So does a row of `INSERT IGNORE`, which was skipped.

**Test.** `TestEnumAndJSONHaveImplicitDefaults`.
