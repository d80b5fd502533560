# A failed SET kept its earlier assignments

**Found by** the clients tester, a model.

**Symptom.** `SET autocommit = 1, time_zone = 'Europe/Olso'` failed, but turned autocommit on without a commit, which discarded the open
transaction.

**Cause.** The library assigns variables one by one.

**Fix.** The session restores the user, session and global variables of a SET that fails.

**Test.** `TestFailedSetAssignsNothing`.

**Cost.** Not measured; it adds no work for each row.
