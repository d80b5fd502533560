# A key update closes a conflict between spellings (open)

A model that corrected the merge rules noticed it, and it repeats on running nodes.

**Cause.** The presence under the new key is written with the shown spelling only.

**Fix.** None yet. None was attempted.

**Test.** `test/knownbugs/testdata/key_update_closes_spelling_conflict.py`, expected to fail.
