# A revert lost a row that has only key columns

Found by the core tester, a model. A link row was moved, and its old key was inserted and deleted again. The revert of the move deleted the
row and did not return it, with no conflict.

**Cause.** A row that cannot return was held in a conflict only through its column values.

**Fix.** If that opens none at a deleted key, the revert writes a pending live version. Two rows with equal values under one key still
become one.

**Test.** `internal/testing/sim/testdata/revert_origins`.

**Cost.** Not measured.
