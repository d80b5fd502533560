# A revert opened false `schema` conflicts

Found by the history tester, a model. Rows were deleted and restored, a column was dropped, and they were deleted and restored again. Each
had a conflict.

**Cause.** A restored row takes its dropped values along under their origin, and the drop covered only the commits of the current versions.

**Fix.** A drop covers their origins too. Drops that an earlier version made are unchanged.

**Test.** `internal/testing/sim/testdata/reverts_of_schema`, last scenario.

**Cost.** Not measured.
