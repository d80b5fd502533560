# After an upgrade, a merge removed a child and left the parent that it was deleted with

**Found by** `TestSavedStores`, in store 51322 of format 3. A developer, a model, repeated it on running nodes. The patient stayed, her visit was gone, and neither had a conflict.

**Cause.** A refresh of format 3 lost the branch's deletion of a parent whose key the node had swapped, and carried that of its child. It recorded no origins, so the child's deletion equals a direct one.

**Fix.** It fails closed. A merge withholds a deletion that such a refresh carried if a parent of the row stays, and a key update of formats 2 and 3 has copied that parent. The child stays, in a `delete` conflict.

**Cost.** A direct deletion of such a parent's child opens a needless conflict. The merge reads the parents of each row that such a refresh deleted. The parent's deletion stays lost, and a `SET NULL` that it caused is not withheld.

**Tests.** `TestSavedStoreRegressions`; `refresh_of_format_3_loses_deletion_of_moved_parent.py`.
