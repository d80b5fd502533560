# A grant on a view gave no access

Found by the access tester, a model. `SELECT` on a view failed with error 1142 for its table, so no column could be hidden from an account.

**Cause.** Views had no definer, and were bound with the reader's privileges.

**Fix.** A view records its definer, whose current privileges cover the tables of the view's own branch. Checking only at creation was
rejected, because the view would outlast a `REVOKE` from its creator. Older views get no definer: nobody checked their `DEFINER` clause.

**Test.** `TestViewHasTheCurrentPrivilegesOfItsDefiner`, `TestStatementsNeedExactlyTheirPrivileges`.

**Cost.** A new field of stored objects in format 3.
