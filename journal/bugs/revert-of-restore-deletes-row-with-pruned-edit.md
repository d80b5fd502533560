# After `gc`, the revert of a restore deleted a row with an edit that the restore had not seen

It remained of [an earlier fix](reverted-restore-depends-on-clock.md); a fixer, a model, reproduced it on running nodes. A third node's older edit reached the cluster after a `restore`. A node with
the whole log kept the row when it reverted that restore. One that had pruned the edit's commit deleted the row, and a `delete` conflict held the edit. The revert of a deletion's revert did the same.

**Cause.** A revert read its target's ancestors from the parents in the log. The path to a pruned commit can lead through other pruned ones, so it took every older pruned commit for seen.

**Fix.** A revert and a resolution record the version vector of their ancestors, in the setting `ancestry`. Their revert reads that, and no longer scans the log.

**Rejected.** A restore repeats each edit that it has seen, so an edit without a copy could count as unseen. But it writes equal values once, and the revert of a deletion repeats no edit.

**Cost.** About 10 bytes for each node of the cluster, in each such commit. A target that a scoped node or formats 1 to 4 made has no vector, and is read as before.

**Test.** `internal/testing/sim/testdata/unseen_pruned_edits` and `fixed/revert_of_restore_deletes_row_with_pruned_edit.py`.
