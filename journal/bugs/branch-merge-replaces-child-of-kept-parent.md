# A merge replaced the child of a kept parent

`TestWideIntentHistories` found it, and running nodes showed it too. A branch deleted a patient with her allergy, and gave the allergy's key to a new row. An
edit on the node kept the patient, and the allergy was gone with no conflict.

**Cause.** `ChangeLimits.KeepsShown` applied to deletions only, and the net change of that key was a replacement.

**Fix.** It applies to replacements too. The new row's values are then `update` conflicts.

**Test.** `internal/testing/sim/testdata/moved_parents`.

**Cost.** No format changes. Speed was not measured.
