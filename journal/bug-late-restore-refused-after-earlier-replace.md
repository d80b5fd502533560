# A late `restore` was refused after an unrelated `REPLACE`

The second core tester, a model, found it on running nodes. One pruned `REPLACE` in a child table refused a late laptop's `restore` of every parent with older
values, even if the laptop had that `REPLACE` before it edited the parent. [An earlier fix](bug-late-restore-omits-child-with-reused-key.md) caused it.

**Cause.** `mayPrecedeKeyReuse` ordered a key reuse before the deletion only by clock, or if one node wrote both.

**Fix, in part.** A surviving edit is concurrent with the deletion, so no commit that it depends on follows the deletion. Such a key reuse no longer counts.

**Still open.** The log shows that dependency only through retained headers and each node's own sequence. If the edit depends on the `REPLACE` only through
another node's pruned commit, the restore is still refused: `test/knownbugs/testdata/late_restore_refused_after_pruned_replace.py`. The refusal was kept,
because without it a child is omitted silently. A fix needs the version vector of a state sync in the log, or a marker that records its children.

**Test.** `internal/sim/testdata/repeated_restores`.

**Cost.** A restore that would otherwise be refused scans the log's headers once for each surviving edit and key reuse. Speed was not measured.
