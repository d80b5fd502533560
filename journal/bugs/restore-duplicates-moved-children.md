# `restore` duplicated moved children

Found by the merge tester, a model. One transaction moved prescriptions to another patient, which changed their primary key, and deleted the
first patient. `restore` showed each under both patients.

**Cause.** Any child tombstone of the same commit counted as a cascade.

**Fix.** The search skips a tombstone that records a move.

**Test.** `internal/testing/sim/testdata/restores`, fourth scenario.

**Cost.** Not measured.
