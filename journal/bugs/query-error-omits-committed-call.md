# An error of /query hid what its first CALL had committed

**Found by** the second clients tester, a model.

**Symptom.** The response had only the SQL error.

**Cause.** The outcome was described only from the second statement on.

**Fix.** It is also described whenever something was committed.

**Test.** `TestQueryErrorNamesWhatItsFirstCallCommitted`.

**Cost.** None.
