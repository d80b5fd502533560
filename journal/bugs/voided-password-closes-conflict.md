# A voided password closed a conflict

The accounts tester, a model, found it on running nodes. A revoked administrator's `ALTER USER` does not count, but closed the conflict between two valid passwords.

**Cause.** `set_credentials` is replayed whether or not its signed record counts, because the catalog is a function of the schema changes alone.

**Fix.** An administrator's revocation has a schema change too. A password that is concurrent with one closes no conflict. Checking signatures in the catalog would be exact, but would
repeat the rules of certificate chains there.

**Cost.** A valid password that is concurrent with a revocation leaves the conflict open too, until the next password or `keep`. Revocations of format 3 have no such change.

**Test.** `TestVoidedPasswordClosesNoConflict`.
