# A merge detaches a kept parent's new child although the branch knew the referenced value (format 3)

[Row identity](../row-identity-redesign.md) fixed this. The entry describes the earlier rules.

A tester of the fix for children under the wrong kept parent, a model, found it on running nodes. That fix brought it back.

**Cause.** `listUnseenPositions` takes a value that a refresh brought, or that a write of its group repeated, for one that the branch has not seen.

There was no time for an attempt. The fix stays, because a child under another patient is worse.

**Test.** Expected to fail: `merge_detaches_child_after_refreshed_parent_value.py`, `merge_detaches_child_after_parent_group_edit.py`.

**State under format 5.** A model ran the removed scripts `merge_detaches_child_after_parent_group_edit.py` and `merge_detaches_child_after_refreshed_parent_value.py` again, and the fault no longer shows.
