# `DEFAULT` for a `NOT NULL` `ENUM` without a default fails with error 1048

Found from a lead of the clients tester, a model, by comparing `UPDATE t SET a = DEFAULT` with MySQL.

**Cause.** go-mysql-server takes the first label only for a column that an `INSERT` omits.

**Fix.** The planner's table gives such a column its first label as a default.

**Test.** `TestEnumAndJSONHaveImplicitDefaults`.
