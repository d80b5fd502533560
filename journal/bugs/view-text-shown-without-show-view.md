# The text of a view was shown without SHOW VIEW

The clients tester, a model, found it. With only `SELECT` on a pseudonymizing view, `SHOW CREATE VIEW` showed its key. The search for the same mistake found the key in `EXPLAIN`, also with `AS OF`,
and the text of routines for an account with only `EXECUTE`. `ANALYZE TABLE` needed no privilege.

**Cause.** `checkShow` accepted any privilege on the object, and `EXECUTE` counted as a privilege to read routines.

**Fix.** As in MySQL, `SHOW CREATE` needs `SHOW VIEW` and `SELECT`, `EXPLAIN` fails with 1345 without `SHOW VIEW`, and a routine's text is NULL with only `EXECUTE`. `ANALYZE TABLE` needs `SELECT`.

**Cost.** An account that dumps views needs `SHOW VIEW`.

**Test.** `TestTextOfStoredObjectNeedsItsPrivilege`.
