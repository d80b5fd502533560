# INSERT IGNORE with a failing assignment erased a row's other columns

**Found by** the SQL tester, a model.

**Symptom.** After `ON DUPLICATE KEY UPDATE last_visit = 'unknown'`, the name and allergy were NULL.

**Cause.** After any error in an assignment, the library continues with the proposed row instead of the existing one.

**Fix.** Under IGNORE an assignment is a type of our own, which substitutes the one value that does not convert. Any other error fails the
statement.

**Test.** `TestIgnoredUpsertKeepsOtherColumns`.

**Cost.** Invalid JSON under `UPDATE IGNORE` now fails instead of storing NULL.
