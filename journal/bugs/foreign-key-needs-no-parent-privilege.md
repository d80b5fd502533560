# A foreign key needed no privilege on its parent

Found by the access tester, a model. An account referenced `patients`, could then test which numbers exist, and blocked root's `DELETE`.

**Cause.** go-mysql-server checks `REFERENCES` on the child.

**Fix.** A new key needs `REFERENCES` or `ALTER` on the parent, and adding one needs `ALTER` on the child. `CREATE TABLE ... LIKE` needs
`SELECT` on its template.

**Test.** `TestStatementsNeedExactlyTheirPrivileges`.

**Cost.** An account that runs migrations can need a further grant.
