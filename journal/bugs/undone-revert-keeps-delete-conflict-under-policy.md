# Undoing a revert in a deleted row left its `delete` conflict open

Found by the policies tester, a model. [An earlier fix](undone-revert-under-policy-omits-value.md) had caused it. After an update, a deletion, the revert
of the update and the revert of that revert, the conflict stayed for the `ON UPDATE CURRENT_TIMESTAMP` column alone.

**Cause.** `reinstateUndoneWrites` took a write that the deletion had removed for one that an edit had replaced, and wrote it again.

**Fix.** In a deleted row, the inverse only withdraws the revert's version if the cell holds no other, or is such a timestamp.

**Test.** `undone_revert_keeps_delete_conflict_of_timestamp.py`. No random workload was extended: there was no time.

**Cost.** None known.
