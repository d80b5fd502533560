# A branch merge drops the branch's spelling of a key (open)

A model that corrected branch merges found it in the code, and it repeats on running nodes. Two nodes with the same inserts get a conflict.

**Cause.** The spelling is stored in the presence, and a branch merge writes no presence on a shown row.

**Fix.** None yet. None was attempted.

**Test.** `test/knownbugs/testdata/branch_merge_drops_key_spelling.py`, expected to fail.
