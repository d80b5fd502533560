# SHOW VIEW showed no views

Found by the access tester, a model. `information_schema.views` was empty for the usual backup account, so `mariadb-dump` failed.

**Cause.** go-mysql-server binds each stored `CREATE VIEW` as the caller, and skips it on an error.

**Fix.** `CREATE VIEW` is checked for a client's statement only, in package `sqlengine/access`.

**Test.** `TestDefinitionsAreListedByPrivilege`.

**Cost.** None.
