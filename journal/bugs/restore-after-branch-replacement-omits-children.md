# `restore` omits children that a branch deleted too

`TestWideIntentHistories` found it, and a running node shows it. A node deletes a patient, and its branch replaces her. After the merge,
`restore` shows her with the branch's values in conflicts, and without her children.

**Cause.** The merge adds its own deletion to each child, and none to the parent, whose replacement is pending. The restore then takes the
children for separately deleted.

**Fix.** A replacement that a merge left pending counts among the parent's deletions. So that a child which the branch deleted by another
transaction stays deleted, the merge now records that transaction as the origin also where the node has deleted the row already. Before, `restore`
returned such a child if both sides had deleted the parent.

The new test found a second fault. After the revert of that `restore`, a second one showed the branch's row with the old row's children, because
the revert had rewritten the replacement's presence, and its values then passed for edits. They are now matched by origin too.

**Test.** `internal/testing/sim/testdata/restores_after_branch_removals`.

**Cost.** A merge that repeats a deletion reads that row's tombstone. Speed was not measured. No format changed.
