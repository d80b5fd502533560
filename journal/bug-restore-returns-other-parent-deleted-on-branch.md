# `restore` returns a parent that a branch had deleted separately (open)

The record and history testers, models, found it on running nodes. A branch deleted a doctor, which cleared a visit's reference, and later the visit's
patient. After the merge, restoring the patient returns the doctor too.

**Cause.** The visit's tombstone has [the node's values](bug-restore-after-merge-omits-repointed-child.md), which name the doctor.

**Failed attempt.** The merge flagged that deletion, and `restore` wrote `NULL` for a parent that the same merge had deleted for another transaction. The rules tester, a model, showed
two silent losses: the flag also cleared the row's other references, and a later `restore` of the doctor left the visit without him. That was worse, so it is undone, with its two scenarios.

**Test.** `restore_returns_other_parent_deleted_on_branch.py`, expected to fail. The last scenario of `restores_after_branch_removals` fails with the flag.
