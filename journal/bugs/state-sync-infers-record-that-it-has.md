# A state sync gave a commit wrong prior values

`TestBackfillRebuildsTheHistoryOfRandomFleets` showed it in 3 of 100 seeds, beyond its usual 12. After a state sync, an edit's prior value was that of another version, which its revert would have put back. Only format 5 had the fault.

**Cause.** A state sync infers the record of an edit of a deleted row if the history lacks it. A long history travels in frames of its own, and both sides looked only at the last part. The inferred record then hid the real one.

**Fix.** The receiver keeps the record of each commit with a current version beside that last part, in place of an inferred one.

**Cost.** None was measured.

**Test.** Seeds 39, 53 and 55 of that test. 200 seeds of it pass.
