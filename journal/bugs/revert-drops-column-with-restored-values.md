# A revert dropped a column with restored values

Found by the history tester, a model. The revert of `ADD COLUMN` dropped a column whose values, written by another commit, an earlier revert
had put back.

**Cause.** The check for later data ignored every version that a revert wrote.

**Fix.** It judges such a version by its origin. It also reads each row as the revert leaves it, since reverting an update together with the
migration put another commit's value back into the dropped column.

**Test.** `internal/testing/sim/testdata/revert_origins`, second scenario.

**Cost.** A revert that drops something plans the changed rows of that table twice. Not measured.
