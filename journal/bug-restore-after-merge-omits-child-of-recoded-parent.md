# `restore` omits a child that a branch gave to a parent with a changed referenced value (open)

A fixer, a model, found it, and it repeats on running nodes. The child's reference stays `NULL`, with no conflict.

**Cause.** The merge [omits the branch's referenced value](bug-restore-after-merge-shows-corrected-dose.md), so it does not record the child's reference to that value either.
The attempt to deliver that value failed.

**Test.** `restore_after_merge_omits_child_of_recoded_parent.py`, expected to fail.
