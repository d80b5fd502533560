# `restore` omitted the children of a row that two nodes had removed

`TestWideIntentHistories` found it, with seed 33621. Two nodes removed a visit with its sample, and one gave the visit's key to another row, which `keep` then
discarded. Restoring the patient returned the visit without the sample, and without a conflict.

**Cause.** The new row had superseded one of the visit's two removals. The sample still had both, so it passed for separately deleted.

**Fix.** Every retained removal of the returning row counts as one of its deletions.

**Test.** `internal/testing/sim/testdata/restored_parents`, and `TestWideIntentRegressions`. Speed was not measured.
