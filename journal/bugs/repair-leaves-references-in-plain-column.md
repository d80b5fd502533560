# `repair` left a lazy value in a column without the policy

**Found by** the operations tester, a model. The commit that set `lazy` was lost, and a later value was salvaged. On every node `=` on the column then failed with an internal error, and an index on it matched no row.

**Cause.** Only a column that has had the policy is read as one that can hold references.

**Fix.** `repair` commits the policy again before the value.

**Rejected.** Marking every column that allows other types would deactivate the indexes of text columns that only had a lost retype.

**Still possible.** If the drop of an index on that column is lost too, the policy is refused, and the value stays as before.

**Test.** `TestRepairRestoresTheLostPolicyOfALazyValue`.
