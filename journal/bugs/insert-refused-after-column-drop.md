# A valid write failed with 1213 after a column drop

The merge tester, a model, found it on running nodes. A stale node inserted a row that left a dropped column NULL. Respelling its key, or inserting
the key again after a concurrent deletion, failed at every retry.

**Cause.** That NULL is in no conflict only while the presence version of its `INSERT` exists. The write replaced the presence, so it opened a
conflict and was refused.

**Fix.** A write or resolution that replaces the presence writes such versions again, or removes them with their row.

**Test.** `internal/testing/sim/testdata/kept_conflicts`.

**Cost.** Not measured.
