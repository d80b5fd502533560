# `restore` returned a row without the edit that it promised

Found by the console tester, a model. A branch edited a row that the node had deleted. After the merge, "Restore the row" showed the old
value and opened another conflict. An edit that a revert had made behaved alike.

**Cause.** Such an edit is a pending version, which a restore ranked below the deleted value. It also could not supersede that value,
which the deletion had removed already.

**Fix.** A restore shows the edit. The merge or revert sets the flag `ReplacesDeleted` if it expected the deleted value; otherwise, or if
the row has another deletion, an `update` conflict holds that value. Naming the removed version in the operation was rejected, because
a node that had collected the tombstone could then not revert the merge.

**Test.** `TestRestoreShowsEditThatMergeOrRevertMadeToDeletedRow` in `internal/history/branch`, and `TestConsoleRestoresRowWithMergedEdit` in `test/e2e`.

**Cost.** The last spare bit of the annotation. A merge or revert reads the history of each deleted row that it edits. Speed was not measured.
