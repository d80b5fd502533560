# A merge hides an edited row whose key its branch reused (open)

The rules tester, a model, found it on running nodes. A branch deletes a row and gives another its key, while the node moves and edits the first. The merge hides it, in a conflict.

**Cause.** The branch's row counts as a replacement, which suppresses the moved row.

**Failed attempt.** Showing the branch's row as if it had arrived after the key update passed the script. But `delete` on the conflict then deleted the other row, and reverting `keep` hid the first, so it is undone.
A next attempt could keep the node's key update, and write the branch's deletion as pending in the first row's generation.

**Test.** `merge_hides_edited_row_whose_key_branch_reused.py`, expected to fail.
