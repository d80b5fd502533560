# A repaired branch could not merge after a collection

The second operator tester, a model, repaired a branch after its node had overwritten and collected a value that the branch had overwritten too.
Merge, diff and refresh then all failed with "prior values are no longer retained".

The rewritten operation named that version as superseded, and a merge looks up the value of each. An operation of a rebuilt branch now names
only versions that its row still holds. The variant "collected" of `TestRepairDoesNotChangeWhatMergeDelivers` in `internal/history/branch` shows it.
The fix has no cost.
