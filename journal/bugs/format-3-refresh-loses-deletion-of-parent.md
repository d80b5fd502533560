# Open: after an upgrade, a merge removes a child and leaves the parent that it was deleted with

**Found by** `TestSavedStores`, in store 51322 of format 3. A developer, a model, repeated it on running nodes. The patient stayed, her visit was gone, and neither had a conflict.

**Cause.** A refresh of format 3 lost the branch's deletion of a parent whose key the node had swapped, and carried that of its child. It recorded no origins, so the child's deletion equals a direct one.

**Failed attempt.** A merge withheld each deletion that such a refresh had carried if a parent of the row stayed, and a key update of formats 2 and 3 had copied that parent.
The child stayed in a `delete` conflict, but the parent's deletion was still lost.

A tester, a model, showed that this broke ordinary work on one node. If a patient had ever been renumbered, even before the branch existed, the merge kept her deleted visit,
showed a renumbered one twice and hid a replacement, all in conflicts. The rule was undone. One that is limited to cascading keys and to moves after the branch's creation was not tried: there was no time.

**Tests.** `TestOpenSavedStoresStillFail` and `refresh_of_format_3_loses_deletion_of_moved_parent.py` show the bug. `merge_withholds_deletion_under_renumbered_parent.py` fails with that rule.
