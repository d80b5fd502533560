# An account changed the password of its namesake

Found by the access tester, a model. `'kim'@'localhost'`, with only `SELECT`, set the password of `'kim'@'10.0.0.5'`.

**Cause.** go-mysql-server compares only the user name to decide that an account alters itself.

**Fix.** `authorizationHandler` compares the host too.

**Test.** `TestAccountStatementsNameOneHost`.

**Cost.** None.
