# The revert of a separation closed the conflict of a pending deletion

A developer, a model, found it with `TestPolicyHistories` (seed 1067).

**Symptom.** A merge or revert withheld the deletion of a separated row, while another node reverted the separation. The insert was back in its old row, and no conflict said that somebody had deleted it.

**Cause.** `HasDeletedCopy` counted only an effective deletion beside that of the revert. The reference counted a pending one too.

**Fix.** It counts both, also for the rows of a reverted migration.

**Cost.** A pending deletion does not record that it undoes the same commit. So a second revert of a separation or migration, which deletes a row that the first had to leave, keeps the `delete` conflict open until `keep`.

**Test.** That seed in `TestPolicyRegressions`, and `testdata/reverts_of_separations`.
