# The revert of a merge kept its differences in a row that the merge had deleted

A developer, a model, found it with `TestSumHistories` (seed 2676), and repeated it on running nodes.

**Symptom.** A branch updated a `sum` column and deleted the row. If `restore` or another revert returned the row, before the revert of the merge or concurrently, the total kept the branch's differences without a conflict.

**Cause.** Those differences are last values of the merge. Its revert only omitted them from the row that it returned, which has no effect on another commit's copies.

**Fix.** The revert returns them and cancels them, as it does the differences of a row that stays. It computes what the merge added from the row's history, so it also applies to merges of format 4.

**Cost.** The cell keeps those terms and their reverts. The revert is refused if the row is deleted and `gc` has collected part of its tombstone, like that of any difference.

**Test.** That seed in `TestSumRegressions`, and `testdata/sums_in_deleted_rows`.
