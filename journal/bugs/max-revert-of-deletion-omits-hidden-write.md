# The revert of a deletion under `max` lost a hidden concurrent write

Found by the policies tester, a model. Two nodes wrote 31 and 61. The row was deleted, and the deletion and then 61 were reverted. The cell showed 0 without a conflict.

**Cause.** `restoreCell` wrote only the greatest value. [The fix of the same mistake in other reverts](copy-of-max-cell-omits-hidden-writes.md) had missed it.

**Fix.** It writes the hidden values again as pending versions.

**Test.** `max_revert_of_deletion_omits_hidden_write.py`.

**Cost.** The cell holds those versions until its next write, as it did before the deletion.
