# A review list omitted a new child after the moved one was deleted

The history tester, a model, found it on running nodes. Two patients were merged, and the only moved visit was deleted. The revert did not list the
survivor's new visit.

**Cause.** A revert writes only pending values to a deleted row, and the search for the parents that rows leave ignored those.

**Fix.** A pending value that replaces the deleted one counts as a change from the row's last values.

**Test.** `internal/testing/sim/testdata/review_lists`.

**Cost.** No format changed. Speed was not measured.
