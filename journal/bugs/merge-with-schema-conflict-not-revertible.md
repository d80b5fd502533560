# A merge whose schema change lost could not be reverted

Found by the history tester, a model. A branch and its node retyped one column differently. The revert of the merge was refused, also after
the conflict was dismissed.

**Cause.** The revert inverted a change that had never applied, and one failed inverse refused the commit.

**Fix.** `Catalog.ListEffectiveChanges` replays the merge, and keeps the changes, or the attributes, that took effect on an object that
still exists. The merge's `schema` conflict stays open until it is dismissed.

**Test.** `internal/testing/sim/testdata/reverts_of_schema`, second scenario.

**Cost.** The revert of a merge with schema changes replays the schema once. Not measured.
