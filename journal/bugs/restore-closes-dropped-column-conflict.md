# Restoring a row closed its dropped column's conflict

The fuzzer of the merge tester, a model, gave the lead. A deleted row had an edit in a column that was then dropped. `restore` closed the `schema`
conflict that held it.

**Cause.** The drop covered the edit, which was in a conflict only while its row was deleted.

**Fix.** If the drop had seen the deletion, the restore or revert writes the edit again, as it does a deleted value. The fuzzer's own history is
unchanged: there the drop's author saw the row and its value.

**Test.** `internal/testing/sim/testdata/kept_conflicts`.

**Cost.** None known.
