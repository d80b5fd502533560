# SUPER allowed every statement

Found by the access tester, a model. An account with `PROCESS, SUPER` read, deleted and dropped tables, and a `REVOKE` from an account with
`ALL` had no effect.

**Cause.** go-mysql-server takes `SUPER` for every privilege, and the API's history requests did so too.

**Fix.** `restrictSuper` hides it from the library unless the account has all other global privileges. History requests need `SELECT`.
`SUPER` still allows the API's administrator requests, as documented.

**Test.** `TestSuperCoversNoTable`, `TestSuperReadsNoHistory`.

**Cost.** An account that relied on `SUPER` alone needs grants.
