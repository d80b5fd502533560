# The revert of an INSERT ignored a later key update

Found by the core tester, a model. A row was inserted and given another key. The revert of the insertion did nothing, with no conflict.

**Cause.** The revert wrote nothing for a key that was not shown.

**Fix.** It writes a pending deletion beside the move. `keep` leaves the row under its new key, and `delete` deletes it there.

**Test.** `internal/testing/sim/testdata/revert_origins`.

**Cost.** Not measured.
