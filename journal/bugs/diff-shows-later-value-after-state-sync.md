# `diff` showed a later value after a state sync

The sync tester, a model, found it. A state sync brought a pruned commit that overwrote a retained commit's value. No history record held that value, and the pruned commit is in no log, so `diff` credited its value to the retained commit.

`diff` now checks that every write of its commits is current or superseded by a later commit of the log, and is refused otherwise. It also undoes a skipped commit that follows its last commit, so that edits of other cells are left out. `TestDiffOfAKeptCommitIsRefusedIfASkippedOneSupersededIt` shows it. Each operation is decoded once more; that cost was not measured. `history` had [a related fault](history-omits-overwritten-value.md).
