# `restore` omits a reference after a reapplied merge (format 3)

[Row identity](../row-identity-redesign.md) fixed this. The entry describes the earlier rules.

The history tester, a model, found it on running nodes. A branch gives Bob's visit to Ann and deletes her. The node deletes Bob, merges, reverts the merge and reverts that revert.
Restoring Ann leaves the visit detached.

**Cause,** from reading the code. `addPendingDetachments` accepts only a merge's NULL, not a revert that wrote it again.

No fix was attempted. `restore_omits_pending_reference_after_reapplied_merge.py` in `test/knownbugs` shows it.

**State under format 5.** A model ran the removed script `restore_omits_pending_reference_after_reapplied_merge.py` again, and the fault no longer shows.
