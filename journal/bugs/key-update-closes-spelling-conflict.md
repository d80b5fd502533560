# A key update closed a conflict between spellings

A model that corrected the merge rules noticed it, and it repeated on running nodes.

**Cause.** The presence under the new key was written with the shown spelling only. Each step that replaced the whole presence had the same
fault: `keep` and `restore` of a `delete` conflict, and the revert of a deletion, which dropped a concurrent respelling. The default that an insert
implies for an added column also ended with that insert's presence.

**Fix.** A key update repeats the losing spellings of the key columns that it leaves alone, and the other steps repeat the spellings that they
do not decide. A losing default is stored, at the old key by a key update, and in the restored row by a revert.

**Test.** `internal/testing/sim/testdata/key_spellings`, and the last scenario of `implied_versions`.

**Cost.** No format changed. Speed was not measured.
