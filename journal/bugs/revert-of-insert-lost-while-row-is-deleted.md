# The revert of an INSERT was lost while its row was deleted

Found by the user tester, a model. One node reverted the insertion of a deleted prescription while another reverted the deletion. The row
was shown, with no conflict.

**Cause.** The revert wrote nothing for a row that was not shown.

**Fix.** It adds its own deletion beside the other, as a branch merge does. A return of the row is then a `delete` conflict.

**Test.** `internal/testing/sim/testdata/revert_origins`, fifth scenario.

**Cost.** Not measured.
