# `restore` omits children that a branch deleted too

`TestWideIntentHistories` found it, and a running node shows it. A node deletes a patient, and its branch replaces her. After the merge,
`restore` shows her with the branch's values in conflicts, and without her children.

**Cause.** The merge adds its own deletion to each child, and none to the parent, whose replacement is pending. The restore then takes the
children for separately deleted.

**Not fixed**, and no fix was tried. The next step is to count a merge among the parent's deletions if it wrote a pending replacement there.

**Test.** `restore_after_branch_replacement_omits_children.py` is expected to fail.
