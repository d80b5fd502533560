# A restored branch's insert is hidden by its own earlier deletion (format 3)

[Row identity](../row-identity-redesign.md) fixed this. The entry describes the earlier rules.

A tester of [the fix that caused it](restored-branch-edits-other-row.md), a model, found it on running nodes. The values stay in a `delete` conflict.

**Cause.** The branch's tombstone has the identity of a replacement, and the node's that of the first row, so `hasMergedValue` rejects the branch's own deletion.

There was no time for an attempt. The fix stays, because an edit on another patient is worse.

**Test.** `restored_branch_insert_is_hidden_by_own_deletion.py`, expected to fail.

**State under format 5.** A model ran the removed script `restored_branch_insert_is_hidden_by_own_deletion.py` again, and the fault no longer shows.
