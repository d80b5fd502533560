# A merge hides an edited row whose key its branch reused (format 3)

[Row identity](../row-identity-redesign.md) fixed this. The entry describes the earlier rules.

The rules tester, a model, found it on running nodes. A branch deletes a row and gives another its key, while the node moves and edits the first. The merge hides it, in a conflict.

**Cause.** The branch's row counts as a replacement, which suppresses the moved row.

**Failed attempts.** Showing the branch's row as if it had arrived after the key update passed the script. But `delete` on the conflict then deleted the other row, and reverting `keep` hid the first, so it is undone.
Keeping the node's key update, with the branch's deletion pending in the first row's generation, showed both rows. But the conflict then held the other row's values, and `delete` deleted nothing.

**Test.** `merge_hides_edited_row_whose_key_branch_reused.py`, expected to fail.

**State under format 5.** A model ran the removed script `merge_hides_edited_row_whose_key_branch_reused.py` again, and the fault no longer shows.
