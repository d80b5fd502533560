# A branch's edit of a retyped group column conflicts (open)

The core tester, a model, found it on running nodes. The value is in the conflict. It is a regression of the fix that keeps a group write from undoing a conversion, which changed a value silently and was worse.

**Cause.** `relate` also contests a column that the branch assigned.

**Fix.** None was tried.

**Test.** `branch_edit_of_retyped_group_column_conflicts.py`, expected to fail.
