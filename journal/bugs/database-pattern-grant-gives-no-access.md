# Patterns in account statements matched nothing

Found by the access tester, a model. A grant on `` `clinic\_data`.* `` or `` `clinic%`.* ``, and a host with `_`, a netmask or uppercase letters, were accepted and gave no access.

**Cause.** go-mysql-server compares those names literally.

**Fix.** `GRANT` and `REVOKE` remove the escapes from a database's name. The other forms fail with error 1235. `REVOKE` and `DROP USER` still accept them, for old accounts.

**Test.** `TestPatternsInAccountStatementsWorkOrAreRefused`.

**Cost.** A script that creates such an account now fails.
