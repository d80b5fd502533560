# A branch's migration returned a row that it had deleted

The core tester, a model, found it on running nodes. A branch deleted a row, copied the table and dropped it. An offline node, or the branch's own, ran
the same migration. The new table showed the deleted row, with no conflict. A value that the branch had set to `NULL` before it copied a column returned alike.

**Cause.** The merge accepted the drop for its own commit. An acceptance counts for every drop of the object, also one whose author had not seen the merge.

**Fix.** The branch's drop itself says that it has seen its own commit (`Change.SeesOwnCommit`). Concurrent drops cover only what all of them had seen, so the
deletion is in a conflict and hides the stale copy. A branch that restored a dropped object and dropped it again [needed a further fix](repeated-branch-drop-covers-every-drop.md).

**Test.** The copy migrations in `internal/testing/sim/testdata/branch_drops`.

**Cost.** An optional field of a drop, in format 3. Speed was not measured.
