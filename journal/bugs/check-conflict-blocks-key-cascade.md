# A `check` conflict blocked the key update of a parent

The merge tester, a model, found it on running nodes. The cascade to a child in a `check` conflict failed with 3819.

**Cause.** The SQL editor and the store both took the row under its new key for a new row, so its old conflict counted as a new break.

**Fix.** The editor compares with the row before the move. The store lists the conflicts that the row had, and does not count those when they appear
under the new key.

**Test.** `internal/testing/sim/testdata/kept_conflicts`.

**Cost.** A key update in a table with conflicts reads one conflict key for each constraint. Not measured.
