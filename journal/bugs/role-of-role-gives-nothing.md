# A role granted to a role gave nothing

Found by the access tester, a model. `GRANT reader TO nurse_role` answered OK, and the holders of `nurse_role` got no privilege.

**Cause.** go-mysql-server follows only an account's own roles.

**Fix.** Each load of the accounts collects the privileges of all roles that an account reaches.

**Test.** `TestRoleOfRoleGivesItsPrivileges`.

**Cost.** Such grants that exist take effect at the upgrade.
