# A transaction whose snapshot moved gave a prescription to another patient

The clients tester, a model, inserted a prescription for Ann in a `READ COMMITTED` transaction. Sync then brought a commit that gave Ann's key to Cy. After one more statement, the commit succeeded, and
the prescription was Cy's on every node, without a conflict. In reverse, a transaction replaced Ann by Cy, and adopted a prescription that arrived for Ann. Without that statement, both got 1213.

**Cause.** A move of the snapshot validated the written and locked rows. But a commit names its parents as of the last snapshot, and its cascades had run in an earlier one.

**Fix.** The move fails with 1213 if a written child's parent has another identity afterwards, or if a parent that the transaction has removed or renumbered has a new child. It starts from the rows
that changed meanwhile, so a long transaction does not become quadratic; after a large write, whose keys the store does not keep, it starts from the write set. An edit of the parent's other columns refuses nothing.

**The review list.** The same tester found that such a transaction, and one that was open across a scoped laptop's download, counted as having seen a revert, so its prescription was on no review list. A commit
now records the snapshot of its first write that a revert followed, and a download counts as a possible revert.

**Cost.** A move reads each changed row of the related tables. A row that the transaction writes after the revert is listed for review too.

**Tests.** `TestMovedSnapshotGivesNoChildAnotherParent`, of whose 80 cases 32 failed before; `TestWriteBeforeMovedSnapshotIsOnTheReviewList`; the script `scoped_transaction_omits_row_from_review_list.py`.
