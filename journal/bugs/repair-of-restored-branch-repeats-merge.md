# `repair` of a restored branch made merged work unmerged

An operator tester, a model, found it on running nodes. The next merge repeated the work, and opened conflicts with the node's later edits.

**Cause.** [An earlier fix](restored-branch-refreshed-twice-repeats-merge.md) took the commit in which a refresh carries work out of the merge records. `repair` knew only those records.

**Fix.** It now counts that commit as part of the merge that completes the commits which it stands for.

**Test.** `TestRepairOfARestoredBranchDoesNotRepeatItsCarriedWork`.

**Cost.** Not measured.
