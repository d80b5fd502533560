# A login got a random one of the matching accounts

Found by the code reviewer, a model. With `'app'@'127.0.0.1'` and `'app'@'%'`, about half of the logins got each, and the choice changed
with every account statement.

**Cause.** go-mysql-server takes the first match in insertion order, and accounts were inserted in the order of a Go map.

**Fix.** Accounts are inserted by the specificity of their host. A session whose own account no longer resolves gets error 1045 rather than
another account.

**Test.** `TestLoginGetsTheMostSpecificHost`.

**Cost.** None.
