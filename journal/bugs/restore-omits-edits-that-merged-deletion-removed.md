# `restore` omitted the merged edits that a branch's deletion had removed

A developer, a model, found it with `TestSumHistories` (seeds 1124 and 1461), and repeated it on running nodes, also in a column without a policy.

**Symptom.** A branch's edit was merged, and another node deleted the row concurrently. The branch then deleted the row too, and was merged. `restore` returned the row without the edit, and without a conflict.

**Cause.** The second merge removed only the edit, since the insert was removed already. The tombstone took a record without an insert for no record, and replaced it by an empty one.

**Failed attempt.** Counting all of such a record as removed made a reverted edit the row's only value, and `restore` was refused; `TestRestoreIsWholeAfterRevertOfDeletedRowAndItsEdit` showed it.

**Fix.** The tombstone gets the terms of such a record and, for a merge, its other versions, after it has chosen the rest of the row.

**Cost.** None.

**Test.** Those seeds in `TestSumRegressions`, and `testdata/sums_in_deleted_rows`.
