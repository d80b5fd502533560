# `DEFAULT` for a `NOT NULL` `ENUM` without a default fails with error 1048 (open)

Found from a lead of the clients tester, a model, by comparing `UPDATE t SET a = DEFAULT` with MySQL.

**Cause.** go-mysql-server takes the first label only for a column that an `INSERT` omits.

**Open.** No fix was tried.

**Test.** `test/knownbugs/testdata/enum_default_keyword_is_refused.py`, which is expected to fail.
