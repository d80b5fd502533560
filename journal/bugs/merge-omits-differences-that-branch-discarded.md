# A merge omitted the differences that `keep` had discarded on the branch

A developer, a model, found it with `TestSumHistories` (seed 1436), and repeated it on running nodes.

**Symptom.** A branch updated a `sum` column, a refresh brought the row's deletion, and the branch kept that. After the merge, the row returned without the difference, although a returning row has also those that `keep` discarded.

**Cause.** A merge took its last values only from the commit that removed the insert, and ignored a repeated deletion that had removed nothing of the node.

**Fix.** The last values have each unmerged term of the branch's tombstone, and a deletion that has discarded one is delivered.

**Cost.** If the node has returned the row meanwhile, that deletion is a `delete` conflict, as after a sync. The merge of a deletion in a table with terms reads the row's tombstone on the branch.

**Test.** That seed in `TestSumRegressions`.
