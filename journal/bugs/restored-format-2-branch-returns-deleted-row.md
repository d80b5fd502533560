# A restored branch of format 2 returned a deleted row

The operator tester, a model, found it on running nodes. Under format 2 a branch inserted a row, was backed up and refreshed, deleted the row, and was merged.
After the upgrade and a restore of that backup, its merge showed the row, with no conflict.

**Cause.** A refresh of that format gave the branch a new ID, and the restored copy looked for later merges only under its own.

**Fix.** A merge of an old format that the same node made of a branch with the same name, and that the branch's base lacks, counts as that of another copy.
The restored copy's earlier commits can then only open conflicts.

**Test.** `TestRestoredBranchAgainstLegacyMergeUnderAnotherID` in `internal/history/branch`.

**Cost.** Finding a branch's unmerged work scans the records of all merges. Speed was not measured.
