# LAST_INSERT_ID() changed within INSERT ... SELECT

**Found by** the SQL tester, a model.

**Symptom.** Child rows after the first got the first child's key as their parent.

**Cause.** The library stores the value after the first row, while the source is still read.

**Fix.** A planner rule turns that off, and the session sets the value when the statement has succeeded.

**Test.** `TestLastInsertIDIsConstantDuringInsert`.

**Cost.** Not measured; it adds no work for each row.
