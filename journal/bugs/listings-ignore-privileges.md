# Listings ignored privileges

Found by the access tester, a model. `information_schema.tables`, `SHOW TABLES`, `SHOW CREATE VIEW` and `SHOW CREATE TRIGGER` showed objects on
which the account had no privilege, while `SHOW GRANTS` refused to show its own grants.

**Cause.** go-mysql-server filters only stored tables, and not for `information_schema.tables`. It requires `SELECT` on `mysql` for every `SHOW GRANTS`.

**Fix.** The backend lists only the tables, views and triggers that the account can see, and package `sqlengine/access` checks both statements.

**Test.** `TestDefinitionsAreListedByPrivilege`.

**Cost.** None.
