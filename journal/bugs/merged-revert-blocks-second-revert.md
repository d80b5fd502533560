# A commit that a branch had put back could not be reverted

The merge tester, a model, found it on running nodes. A commit was reverted, and a branch reverted that revert and was merged. Reverting the
commit again changed no table, and opened conflicts although nobody had edited the rows.

**Cause.** A revert expects the values that a later revert put back, and knows those by their commit's kind. Here a merge had written them.

**Fix.** If a merge recorded a revert, its versions with the target's origin count as a revert's. So does its presence of the target's row, and its deletion
if it undid the target's own revert. An equal value that the branch wrote directly has no origin, and stays an edit.

**Test.** The first two scenarios of `internal/testing/sim/testdata/merged_reverts`.

**Cost.** Each revert reads the settings that record reverts. Not measured.
