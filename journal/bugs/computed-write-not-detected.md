# Indirect computed writes merged without a conflict

**Found by** the merge tester and the SQL tester, both models.

**Symptom.** One of two decrements was lost if it went through a variable in an upsert, `REPLACE`, subquery or `EXECUTE`, a generated
column, or a trigger's variable, subquery or `CALL`.

**Cause.** Each form had to be traced by itself, and these were not.

**Fix.** Those statements count as using a variable, and a generated column as its inputs. A trigger's indirect assignment counts if the
trigger reads the old value anywhere, or a query of it has read the column.

**Test.** `TestEqualWritesConflictOnlyIfComputedFromTheCell`, `TestTriggerComputesThroughVariablesAndCalls`.

**Cost.** The rules err toward a conflict between equal values.
