# A reverted `max` value returned over a later edit

Found by the record tester, a model, and by its fuzzer. A merge raised a `max` cell and was reverted, and a user wrote a lower value. The revert of that
revert, the revert of a concurrent write, or a second merge then showed the reverted value without a conflict. Format 4 passed the first two.

**Cause.** The revert of a merge that lay beside a node's write only withdraws a version. The later edit therefore descends from nothing that names the
merged value, and was taken for concurrent with it. A write also did not name the value of a branch's revert that it replaced.

**Fix.** If a commit other than a SQL write superseded a value before an edit, the edit can have followed it (`mayFollowWithdrawal`), and the two are
a conflict. A write names the value of a merged revert as it does that of a revert.

**Failed attempt.** Comparing the origins in the stored records missed a version that two commits had superseded, since only one record has its origin.

**Test.** `max_revert_of_merge_revert_overwrites_later_edit.py`, `max_revert_shows_reverted_merge_over_later_edit.py`,
`max_merge_repeats_reverted_value_over_later_edit.py` and `max_merged_revert_of_revert_overwrites_later_edit.py`. The intent oracle had allowed a
revived value to hide the write of an author who had seen it, and no longer does. Its new workload `cell` failed in 8 of 600 histories before this fix and
the two that link to it, and in 1 after them (seed 486, [open](open-undo-failures.md)).

**Cost.** Clocks decide what can have followed, so a concurrent edit with a later clock also conflicts. In the fuzzer's histories of two nodes, 5.7% of the
checks found a conflict with the first version of these fixes, and 4.7% before.
