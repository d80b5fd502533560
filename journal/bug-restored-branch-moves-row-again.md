# A restored branch moves a row a second time (open)

A model that corrected restored branches found it on running nodes. The row shows under both new keys, with no conflict.

**Cause.** The pending deletion is applied under the row's old key.

**Fix.** None yet. It could be applied at the destination of the earlier move.

**Test.** `test/knownbugs/testdata/restored_branch_moves_row_again.py`, expected to fail.
