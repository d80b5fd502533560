# The revert of a copy to an existing or renamed table returned a deleted row

The record tester, a model, found both forms on running nodes. A merge copied a table and dropped it. After a deletion from the copy, its revert returned that
row with no conflict, if an earlier commit had created the copy's table, or its columns had other names.

**Cause.** [The check](merge-revert-returns-row-deleted-from-copy.md) read only tables that the reverted commits had created, and compared column names.

**Fix.** If the revert restores a dropped table, the check covers every table that its targets inserted into, and [reads the copy marks](merge-revert-refused-for-unrelated-deletion.md).

**Test.** The scenario `reverts_of_copies`.

**Cost.** That refusal. The revert of a drop looks up each row that its targets wrote; not measured.
