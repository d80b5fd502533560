# Opposite resolutions on two branches deleted both duplicates

Found by the core tester, a model. Each clinic deleted the other's duplicate on a branch and merged it. Both rows were gone, with no
conflict.

**Cause.** A resolution affirms the row that it keeps. That changes no cell, so the merge wrote nothing for the row.

**Fix.** The merge writes the affirmation, as a pending live version with the `IsComputed` flag. It conflicts with a deletion or
replacement of the row, and the revert of the merge withdraws it.

**Test.** `TestMergedResolutionConflictsWithRemovalOfKeptRow` in `internal/history/branch`.

**Cost.** One more operation for each kept row, and a rule of semantics version 3. Speed was not measured.
