# `SHOW GRANTS` printed a statement that `GRANT` refused

Found by the operator tester, a model. It printed the database `a%b` as it is, which `GRANT` takes for a pattern.

**Cause.** The library prints the stored name.

**Fix.** `%` and a backslash are escaped in the name of a whole database.

**Test.** `TestShownGrantsCanBeRunAgain`.

**Cost.** None.
