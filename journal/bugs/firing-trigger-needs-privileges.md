# Firing a trigger needed privileges

Found by the access tester, a model. An audit trigger made every write of an account with table grants fail with error 1142.

**Cause.** Disabling the plan builder's checks does not disable those of the catalog, which hides tables without any privilege.

**Fix.** While a trigger runs, the session shows go-mysql-server a privilege set in which every table is visible.

**Test.** `TestStatementsNeedExactlyTheirPrivileges`.

**Cost.** None.
