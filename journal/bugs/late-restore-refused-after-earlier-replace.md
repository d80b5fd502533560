# A late `restore` was refused after an unrelated `REPLACE`

The second core tester, a model, found it on running nodes. One pruned `REPLACE` in a child table refused a late laptop's `restore` of every parent with older
values, even if the laptop had that `REPLACE` before it edited the parent. [An earlier fix](late-restore-omits-child-with-reused-key.md) caused it.

**Cause.** `mayPrecedeKeyReuse` ordered a key reuse before the deletion only by clock, or if one node wrote both.

**Fix, in part.** A surviving edit is concurrent with the deletion, so no commit that it depends on follows the deletion. Such a key reuse no longer counts.

The log shows that dependency only through retained headers. So a key reuse does not count either if one of the node's arrival records, which date commits for
retention, covers it and not the deletion; a state sync now writes one before it installs. Nor does it count if the key contains the reference to another parent.

**Still open** for a reuse that the laptop missed together with the deletion: `test/knownbugs/testdata/late_restore_refused_after_missed_replace.py`. The laptop's
own copy of that key cannot decide, since the row can have been given to the deleted parent meanwhile, and accepting would omit a child silently. A digest
of the removed children in the parent's deletion decides it, but [made every such marker too large](late-restore-refused-for-unverified-children.md).

**Test.** `internal/testing/sim/testdata/repeated_restores` and `late_restores`.

**Cost.** A restore that would otherwise be refused reads the arrival records, and scans the log's headers once for each surviving edit and key reuse. Speed was not measured.

**State under format 5.** A model ran the removed script `late_restore_refused_after_missed_replace.py` again, and the fault no longer shows.
