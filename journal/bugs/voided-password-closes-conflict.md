# A voided password closes a conflict (open)

The accounts tester, a model, found it on running nodes. A revoked administrator's `ALTER USER` does not count, but closes the conflict between two valid passwords.

**Cause.** `set_credentials` is replayed whether or not its signed record counts.

No fix was tried. The catalog is a function of the schema changes alone, and would have to be rebuilt with each revocation.

**Test.** `voided_password_closes_conflict.py`, expected to fail.
