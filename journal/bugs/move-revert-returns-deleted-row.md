# Reverting a move of rows returned a deleted row

Found by the SQL tester, a model. A merge copied rows to a new table and deleted them from the old one. After a deletion in the new table, its revert returned that row with no conflict.

**Cause.** [The refusal](merge-revert-returns-row-deleted-from-copy.md) needed a source that was dropped.

**Fix.** It also covers a live source, if the revert would return the original of the deleted copy. The copy's mark names that row; a copy with
[another key or no mark](merge-revert-refused-for-unrelated-deletion.md) is matched by its values. A move that changed both the key and most values is not recognized.

**Test.** The scenario `reverts_of_copies`.

**Cost.** That refusal. After such a deletion, a revert scans the older tables that it restores or writes; not measured.
