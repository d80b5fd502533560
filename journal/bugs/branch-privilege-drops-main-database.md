# A privilege on the current database dropped any database

Found by the access tester, a model. An account with `ALL` on a branch and `SELECT` on `main` dropped `main` while the branch was current.

**Cause.** go-mysql-server checks `CREATE` and `DROP DATABASE` as global statements, and replaces the missing database of a global check by the current one.

**Fix.** Package `sqlengine/access` checks the database that the statement names. Each global check that remains with the library runs in a session
without a current database. That also stopped `SELECT` on the current database from showing the procedures of another. The library also checked a database
`main/old` as `main`, so `checkTargets` now checks the verbs of schema statements.

**Test.** `TestPrivilegeOnCurrentDatabaseIsNotGlobal` and `TestDatabaseWithSlashHasItsOwnPrivileges`.

**Cost.** None.
