# Three statements needed other privileges than in MySQL

The access tester, a model, compared privileges with MariaDB. `ALTER TABLE ... ADD INDEX` needed `INDEX`, `SHOW PROCESSLIST` needed `PROCESS`,
and `EXECUTE` on a database, or any global privilege, listed and described every table.

**Cause.** These were go-mysql-server's rules.

**Fix.** `ALTER` or `INDEX` allows a secondary index, since the parser gives `CREATE INDEX` the same tree, and a new primary key needs `ALTER`. `SHOW PROCESSLIST`
lists the account's own sessions. Only a privilege that applies to tables makes one visible.

**Test.** `TestAlterPrivilegeCoversIndexes` and `TestAccountWithoutTablePrivilegesSeesOnlyItsProcesses`.

**Cost.** None.
