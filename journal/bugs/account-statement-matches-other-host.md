# DROP USER and GRANT changed an account on another host

Found by the access tester, a model. `DROP USER IF EXISTS 'app'@'localhost'` dropped `'app'@'%'`, and a `GRANT` to an unknown host went to
`'report'@'%'`.

**Cause.** go-mysql-server finds the target of these statements as it finds the account of a login.

**Fix.** Account statements look up the exact user and host in the settings.

**Test.** `TestAccountStatementsNameOneHost`.

**Cost.** None.
