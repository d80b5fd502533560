# The revert of a staged or renumbered copy returned a deleted row

The history tester, a model, found it on running nodes. A merge copied a table through a staging table, or updated the copies' keys, with other values, and dropped it.
After a deletion from the copy, its revert returned that row with no conflict.

**Cause.** [An attempt to lift a needless refusal](merge-revert-refused-for-unrelated-deletion.md) relied on marks and values alone, and these copies have neither.

**Fix.** A table that the reverted commits created with most of the dropped one's column names counts as its copy again.

**Test.** The scenario `reverts_of_copies`.

**Cost.** That needless refusal is back, and its scenario expects it.
