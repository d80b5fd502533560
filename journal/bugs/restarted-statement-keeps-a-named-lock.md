# A restarted statement kept a named lock

**Found by** the SQL tester, a model.

**Symptom.** A trigger called `GET_LOCK` in a write that restarted on a later snapshot. The lock was taken twice, so the client's one `RELEASE_LOCK` left it held.

**Cause.** A restart undid user variables, and no named lock.

**Fix.** The session counts its holds of each name, and a restart returns to the counts from before the statement. A lock that the discarded attempt released, and that another session has
taken since, stays released. The five functions are now meshdb's own. A comparison with MySQL 8.4 showed three more faults of the library's: names that differ in case did not exclude each other,
`RELEASE_ALL_LOCKS` counted a repeated lock once, and `RELEASE_LOCK` of a released lock returned 0 for NULL.

**Test.** `TestRestartedStatementChangesNamedLocksOnce`, `TestNamedLocksIgnoreCase`, `restarted_statement_keeps_named_lock.py`.

**Cost.** A `SET` that fails also undoes its `GET_LOCK`.
