# A revert's result omitted the dependents that it restored

Found by the history tester, a model. A revert of a patient merge and of a visit's deletion reported no dependent row, while `review` listed
the visit.

**Cause.** The list was built before the revert applied, and accounted only for the references that it removes.

**Fix.** It adds the references that the plan writes again, under their authors.

**Test.** `internal/history/review_test.go`.

**Cost.** Not measured.
