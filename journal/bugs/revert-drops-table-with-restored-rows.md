# A revert dropped a table with restored rows

Found by the history tester, a model. The revert of a branch merge dropped the table that it had created, with a later row that a revert had
restored.

**Cause.** The same as for [a column](revert-drops-column-with-restored-values.md).

**Fix.** The same. The revert removes the merge's rows and leaves the table.

**Test.** `internal/testing/sim/testdata/revert_origins`, second scenario.

**Cost.** Not measured.
