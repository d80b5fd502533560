# `restore` returned a parent that a branch had deleted separately

The record and history testers, models, found it on running nodes. A branch deleted a doctor, which cleared a visit's reference, and later the visit's
patient. After the merge, restoring the patient returned the doctor too.

**Cause.** The visit's tombstone had the node's values, which name the doctor.

**Failed attempt.** The merge flagged that deletion, and `restore` wrote `NULL` for a parent that the same merge had deleted for another transaction. The rules tester, a model, showed
two silent losses: the flag also cleared the row's other references, and a later `restore` of the doctor left the visit without him. That was worse, so it was undone.

**Fix.** The `NULL` is one of the deletion's [last values](restore-after-merge-shows-corrected-dose.md). The same record has the reference that it replaced, so the visit gets
its doctor back when he returns, in either order. If the node's edit keeps the doctor, the merge omits the `NULL`.

**Test.** `internal/testing/sim/testdata/restores_of_last_values`. The last scenario of `restores_after_branch_removals` had recorded the doctor's return, and is corrected.

**Cost.** That of last values.

A reviewer, a model, who did not write the change, confirmed that correction: the visit had no doctor when it was deleted, so he is no ancestor of it, and must stay deleted.
