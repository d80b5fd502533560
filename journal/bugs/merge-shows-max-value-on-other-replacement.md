# A merge showed a `max` value of the branch's row on the node's replacement

The history tester, a model, found it on running nodes. A branch had given a key to Bob, and the node to Cay. The branch raised Bob's `mesh:merge=max`
column, and the next merge showed that value on Cay, with no conflict of the column. Since [an earlier fix](merge-omits-edit-of-row-that-node-keeps.md) it did so also if the branch had deleted Bob.

**Cause.** A branch and its node count the generations of a key separately. The merge took equal generations for one row, and in a table without children the identities are equal too.

**Fix.** If the row's history shows that the node's generation began with an insertion that the branch has not seen, the branch's values are pending and marked as another row's (`hasUnseenReplacement`).

**Test.** `internal/testing/sim/testdata/replacements_with_equal_generations`.

**Cost.** If both sides replaced a row by the same patient, the branch's later `max` values are `update` conflicts until a refresh.
