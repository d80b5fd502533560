# A restored branch that is refreshed twice repeats a merge (open)

A model that corrected restored branches found it on running nodes. The merge opens needless conflicts.

**Cause.** The first refresh's own commit probably counts in `CarriedTips`.

**Fix.** None yet. None was attempted.

**Test.** `test/knownbugs/testdata/restored_branch_refreshed_twice_repeats_merge.py`, expected to fail.
