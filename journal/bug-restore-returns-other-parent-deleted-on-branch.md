# `restore` returned a parent that a branch had deleted separately

The record and history testers, models, found it on running nodes. A branch deleted a doctor, which cleared a visit's reference, and later the visit's
patient. After the merge, restoring the patient returned the doctor too.

**Cause.** The visit's tombstone has the node's reference, which names the doctor.

**Fix.** The merge flags that deletion. `restore` then writes `NULL` for a parent that the same merge deleted for another transaction, unless it returns too. A reference
that the branch changed to another parent is still [the node's](bug-restore-after-merge-omits-repointed-child.md).

**Test.** `internal/sim/testdata/restores_after_branch_removals`.

**Cost.** A deletion can have an existing flag of values. Speed was not measured.
