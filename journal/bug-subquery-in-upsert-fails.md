# A subquery in `ON DUPLICATE KEY UPDATE` fails (open)

A model that corrected upserts noticed it, and it repeats on running nodes, with error 1105.

**Cause.** The library does not give the subquery an executor.

**Fix.** None yet. None was attempted.

**Test.** `test/knownbugs/testdata/subquery_in_upsert_fails.py`, expected to fail.
