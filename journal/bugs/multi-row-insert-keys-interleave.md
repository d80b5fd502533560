# The keys of a multi-row INSERT were not consecutive

**Found by** the clients tester, a model.

**Symptom.** Drivers compute each key from the first. With four connections, about a quarter of the children referred to another patient.

**Cause.** Each row took one value from a counter that all sessions share.

**Fix.** An INSERT with VALUES reserves one value for each row at once, and a duplicate that is skipped uses none. `INSERT ... SELECT` has
no known row count, and can still interleave, as in MySQL 8.

**Failed attempts.** The first version advanced only for the table that an INSERT names, so `CREATE TABLE ... SELECT` repeated a key; an
existing test caught it.

**Test.** `TestKeysOfOneInsertAreConsecutive`.

**Cost.** Unused reserved values leave gaps.
