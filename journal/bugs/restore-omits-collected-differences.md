# `restore` omitted differences that `gc` had collected

A developer, a model, found it with `TestSumHistories` (seeds 1061 and 1457).

**Symptom.** One node returned a deleted row. Another concurrently updated a `sum` column and deleted the row, and `gc` removed part of what that deletion had removed. `restore` gave a total without the update, and no conflict.

**Cause.** `restore` is refused for an incomplete tombstone of a table with terms, unless the row has a surviving insert, which has all of its own values. The copy of the deleted insert counted as such a one.

**Fix.** A copy of an insert that a deletion of the row had seen does not count, so `restore` is refused.

**Cost.** That refusal, even if the deletion removed no difference. A node that retains the records can still restore the row.

**Test.** Those seeds in `TestSumRegressions`, and `testdata/sums_in_deleted_rows`.
