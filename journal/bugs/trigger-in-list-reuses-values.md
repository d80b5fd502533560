# A trigger's IN list kept the second row's values

**Found by** the SQL tester, a model.

**Symptom.** `WHERE id IN (NEW.patient_id, OLD.patient_id)` updated the same rows for every row after the second.

**Cause.** The analyzer evaluated the variables into a fixed index range, and the plan was shared.

**Fix.** A variable records that it was evaluated. A plan whose analysis evaluated one is not shared, whichever rule did so.

**Test.** `TestTriggerStatementUsesValuesOfEachRow`.

**Cost.** Such a statement is planned for each row; not measured.
