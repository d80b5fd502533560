# The upgrade changed the result of USER()

The grants tester, a model, found it. `USER()` gave `nurse@localhost` instead of `nurse@%`, so a view with `WHERE author = USER()` omitted the account's earlier rows. An import still stored the old form for `DEFAULT (USER())`.

**Cause.** The fix of `CURRENT_USER()` also gave `USER()` the client's address, as in MySQL, but only in the SQL engine.

**Fix.** That part is undone: `USER()` is the session's account everywhere.

**Cost.** `USER()` differs from MySQL's in its host, as it did in formats 1 to 4.

**Tests.** `TestUserMatchesStoredAccountNames`, `upgrade_changes_user_function.py`, `import_default_has_other_user_than_insert.py`.
