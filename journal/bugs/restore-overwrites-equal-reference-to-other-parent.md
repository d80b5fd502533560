# `restore` took a child away from the parent that its edit had chosen

`TestWideIntentHistories` found it, with seed 45478. One node deleted a patient. Another gave that patient's code to a second one, and then the visit too.
Restoring both rows attached the visit to the first patient, with no conflict.

**Cause.** The surviving reference had the deleted one's value, so it passed for unchanged, and followed the first patient's new code.

**Fix.** A surviving reference that records another parent than the deleted one stays.

**Test.** `internal/testing/sim/testdata/restored_parents`, and `TestWideIntentRegressions`. Speed was not measured.
