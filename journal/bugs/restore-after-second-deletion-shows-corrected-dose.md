# `restore` showed a corrected dose after a second deletion of the row

**Found by** a reviewer, a model, who ran the shapes of [an earlier bug](restore-after-merge-shows-corrected-dose.md) again on running nodes. A branch corrected a dose and deleted the row. `restore` showed
the earlier dose, and no conflict held the correction, if the node had deleted the row too, or if the merge was reverted and that revert too.

**Cause.** A last value wins only over the versions that its own operation superseded. After the node's deletion the merge superseded none. The second revert wrote the merge's deletion again without its last values.

**Fix.** Such a last value names the origins that it replaced on the branch, with the mark that `max` columns already had, and the tombstone counts those as overwritten. A value that the node wrote before its own deletion stays shown.
A revert that puts a deletion in effect again repeats its last values.

**Failed attempt.** At first a revert repeated, in a row that another deletion hid, only the last values with that mark. The value of a column that the branch had added was then lost.

**Check.** 99 scenarios with a merge and a `restore` were run with two reverts after the merge, before and after the fix. No table differed from the scenario's own, except after a refusal that both builds made, and in one that failed in both.
The intent oracle was not extended to this kind, for lack of time.

**Limits.** If an edit withholds the second revert's deletion, the row keeps the values that it shows, in a `delete` conflict that lacks the last values. Commits of earlier formats lack the mark and the repeated values.

**Cost.** Eight bytes for each such mark, and the last values again in such a revert. Speed was not measured.

**Tests.** `internal/testing/sim/testdata/restores_of_repeated_deletions`; `restore_shows_value_that_branch_corrected.py`, `restore_after_repeated_merge_shows_corrected_value.py`.
