# A late `restore` omitted a child whose NULL a merge or revert wrote

The history tester, a model, found it on running nodes. After `gc`, `restore` on a late laptop left a `SET NULL` child detached, with no conflict and no refusal.
Either a branch had inserted the child and deleted its parent, or the deletion's revert had been reverted.

**Cause.** `traceDetachment` took the merge's NULL for that of an insertion. For the revert's NULL it listed only the origin among the unknown writers, and the parent's deletion is the revert.

**Fix.** A merged NULL with a detachment mark counts as a cleared reference, and the revert is listed beside the origin. Both restores are refused.
That first omitted the references whose encoding loses their spelling, such as `DECIMAL` ones, which had no marks. They now have the foreign key's mark alone.

**Test.** The scenarios `late_restores_of_rewritten_nulls` and `late_restore_with_decimal_reference`.

**Cost.** The refusal also applies to the other parents that the same merge or revert deleted from that table. Each such NULL stores a mark.
