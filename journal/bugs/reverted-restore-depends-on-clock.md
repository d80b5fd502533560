# The revert of a restore depended on a clock

The [simulator](../simulator.md) found it, and it repeated on running nodes. A third node edits the cell that a `restore` keeps, and the restore has not seen that. If the edit was newer than the restore, the revert kept the row.
If it was older, the revert deleted the row, and a `delete` conflict held the edit.

**Cause.** The revert told what its target had seen by clocks.

**Fix.** For an older edit that the restore does not repeat, it reads the target's ancestors from the log. Either edit now keeps the row. [A later fix](revert-of-restore-deletes-row-with-pruned-edit.md) covers an edit whose commit is pruned.

**Test.** `internal/testing/sim/testdata/unseen_edits`.

**Cost.** Such a revert reads the headers of the log once for each target. That was not measured.
