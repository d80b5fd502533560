# UPDATE did not report LAST_INSERT_ID(expression)

**Found by** the clients tester, a model.

**Symptom.** MySQL's sequence idiom gave each client 0.

**Cause.** Only INSERT set the insert ID of its result.

**Fix.** The session's UPDATE sets it.

**Test.** `TestLastInsertIDIsConstantDuringInsert`.

**Cost.** None.
