# A branch's scratch table drops an offline node's equal table (open)

A model that corrected branch merges found it in the code, and it repeats on running nodes.

**Cause.** The merge delivers the creation and the drop. Equal creations count once, so the drop also applies to the other node's table.

**Fix.** None yet. A merge omits other schema changes that cancel out.

**Test.** `test/knownbugs/testdata/branch_scratch_table_drops_offline_table.py`, expected to fail.
