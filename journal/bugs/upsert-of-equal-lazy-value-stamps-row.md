# An upsert of an equal lazy value changed `ON UPDATE CURRENT_TIMESTAMP`

**Found by** the values tester, a model.

**Symptom.** It reported two rows, and wrote a new time.

**Cause.** The library compared the assigned bytes with the text of the reference.

**Fix.** The time is set if the stored bytes would change (`changeStamp`), by the test that `UPDATE` uses, which compares a reference by its hash.

**Test.** `TestUpsertOfEqualLazyValueKeepsTheUpdateTime`.

**Cost.** Such an upsert of a `TEXT` or `BLOB` column has no cached plan.
