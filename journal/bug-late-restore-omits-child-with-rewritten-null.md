# A late `restore` omitted a child whose NULL a merge or revert wrote

The history tester, a model, found it on running nodes. After `gc`, `restore` on a late laptop left a `SET NULL` child detached, with no conflict and no refusal.
Either a branch had inserted the child and deleted its parent, or the deletion's revert had been reverted.

**Cause.** `traceDetachment` took the merge's NULL for that of an insertion. For the revert's NULL it listed only the origin among the unknown writers, and the parent's deletion is the revert.

**Fix.** A merged NULL with a detachment mark counts as a cleared reference, and the revert is listed beside the origin. Both restores are refused.
A reference without marks, such as a `DECIMAL` one, is still taken for an insertion's NULL.

**Test.** The scenario `late_restores_of_rewritten_nulls`. `test/knownbugs/testdata/late_restore_omits_inserted_child_with_decimal_key.py` shows the open case.

**Cost.** The refusal also applies to the other parents that the same merge or revert deleted from that table.
