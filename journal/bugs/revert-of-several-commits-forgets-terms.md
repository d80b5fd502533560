# The revert of several commits forgot the terms that one of its steps had removed

A developer, a model, found it with `TestSumHistories` (seeds 1356 and 2977).

**Symptom.** One revert deleted a row, by undoing its return, and also undid an earlier revert of a difference or returned the row again. The total was then off by that difference, without a conflict.

**Cause.** A step looked for removed terms only in the stored tombstone. It thus wrote a lower revision of a revert than an earlier step had left among the last values, or returned an old one.

**Fix.** `listRemovedTerms` includes what the earlier steps have removed.

**Cost.** None.

**Test.** Those seeds in `TestSumRegressions`, and `testdata/sums_in_deleted_rows`.
