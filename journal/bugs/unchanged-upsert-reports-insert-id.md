# An upsert that changed nothing reported an insert ID

The clients tester, a model, found it on running nodes. Under `CLIENT_FOUND_ROWS`, a client could not tell a duplicate from an insert. MySQL and MariaDB report 0.

**Cause.** The key of the last row was reported whether or not any row had changed.

**Fix.** It is reported only if the statement inserted or changed a row.

**Cost.** A client that relied on the existing key must assign `id = LAST_INSERT_ID(id)`.

**Test.** `TestUnchangedUpsertReportsNoInsertID`.
