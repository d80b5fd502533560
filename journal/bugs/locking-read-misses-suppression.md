# A transaction missed that its row was hidden or shown

The merge tester, a model, found it on running nodes, in an unreleased fix. A transaction locked a row, a sync brought its deletion under a previous key,
and `COMMIT` succeeded. Likewise an `INSERT` replaced a row that a revert had shown meanwhile.

**Cause.** A commit compares the versions of its rows with its snapshot, and suppression changes no version.

**Fix.** A row's fingerprint includes its suppression, so both commits fail with error 1213.

**Test.** `TestCommitFailsIfSuppressionOfItsRowChanged`.

**Cost.** Not measured.
