# GRANT OPTION on a database granted global privileges

Found by the access tester, a model. An account with `ALL ON scratch.* WITH GRANT OPTION` gave itself `ALL ON *.*`.

**Cause.** go-mysql-server takes the privileges on the current database for global ones. It also needs only `GRANT OPTION` to grant `EXECUTE` on a procedure.

**Fix.** `checkGrantor` requires each privilege that a `GRANT` or `REVOKE` names, and `GRANT OPTION` at its level. A built-in procedure needs both on itself.

**Test.** `TestPrivilegeOnCurrentDatabaseIsNotGlobal` and `TestGrantorNeedsThePrivilegeOnAProcedure`.

**Cost.** None.
