# A revert mixed a group that was declared later

Found by the core tester, a model. A drug and then a dose were changed, and the two became a group. The revert of the first change showed
the old drug with the new dose.

**Cause.** A revert considered only the columns that its target wrote.

**Fix.** If another column of the present group shows a later value, the revert is pending, and writes that column's earlier value too.

**Rejected.** With only the target's column pending, `choose` still mixed the two.

**Test.** `internal/testing/sim/testdata/revert_origins`.

**Cost.** Not measured.
