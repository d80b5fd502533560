# Previews counted rows that do not change

**Found by** the console tester, a model.

**Symptom.** "The tables will stay as they are" stood above "Updates 25 rows", and a revert of 3 rows announced 7.

**Cause.** Every written row that was neither added nor removed counted as updated, even if only a conflict changed.

**Fix.** A row counts only if it shows other values afterwards. The token still covers every written row.

**Test.** `TestConsolePreviewCountsOnlyChangedRows`.

**Cost.** A preview computes each written row's values twice; not measured. `updated_count` is lower, and a table without a visible change
is not listed.

A reviewer, a model, who did not write the change, confirmed "Updates 2 rows" in `TestConsoleEditsAndMergesABranch`, because the third row keeps the
node's value, as that test asserts.
