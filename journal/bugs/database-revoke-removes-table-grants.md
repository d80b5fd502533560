# A database-level REVOKE removed table grants

Found by the access tester, a model. `REVOKE SELECT ON main.*` also removed the account's grants on tables and procedures of `main`, on
every node.

**Cause.** go-mysql-server deletes the database's whole entry when its own privileges become empty, and the difference was signed.

**Fix.** A `REVOKE` deletes the settings of exactly the grants that the same `GRANT` would give.

**Test.** `TestRevokeRemovesWhatItNames`.

**Cost.** None.
