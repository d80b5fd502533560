# A trigger's LAST_INSERT_ID() kept the second row's value

**Found by** the SQL tester, a model.

**Symptom.** `WHERE id = LAST_INSERT_ID()` overwrote one row again and again.

**Cause.** Only the analyzed plan was tested for calls that keep it from being shared, and the call was a literal by then.

**Fix.** The bound plan is tested too.

**Test.** `TestTriggerStatementUsesValuesOfEachRow`.

**Cost.** A trigger's statement that calls an unlisted function with constants is planned for each row; not measured.
