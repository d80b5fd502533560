# A stale CREATE USER revived a dropped account

Found by the access tester, a model. An administrator that had received neither `CREATE USER` nor `DROP USER` created the name again. The new account got the old one's branch and connection.

**Cause.** A name got a new generation only on a node that knew of the drop.

**Fix.** Every `CREATE USER` and `CREATE ROLE` starts a generation, which is part of the key of each grant.

**Test.** `TestAccountGetsNothingOfAnUnreceivedNamesake`.

**Cost.** If two administrators create one name while apart, the earlier account's grants no longer merge into the later one.
