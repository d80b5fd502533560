# `diff` showed a concurrent value that a later state sync had brought

Found by a developer, a model, while testing other shapes of `diff-shows-later-value-after-state-sync.md`. A laptop updated a cell, and a
state sync then brought a pruned, concurrent update of it. `diff` of the laptop's earlier commits showed no change, or a wrong one.

**Cause.** `diff` rewinds the current row by the log, so the pruned commit's version stayed on both sides.

**Fix.** `diff` is refused if a pruned commit that can have arrived later competes for a changed cell, or deletes or replaces the row. Pruned
changes of other cells and rows do not matter.

**Test.** `TestDiffBeforeStateSyncIsExactOrRefused` in `internal/history`. `TestHistoryReportsWhatIsPruned` had accepted such a range without
reading its result, and now expects its refusal.

**Cost.** Such a range needs a node that retains both commits. `diff` decodes each operation once more; speed was not measured.

Another model confirmed the change of `TestHistoryReportsWhatIsPruned`: the old test accepted an empty diff of a real update.
