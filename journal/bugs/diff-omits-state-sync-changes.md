# `diff` omitted what a state sync had brought

Found by the history tester, a model. On a laptop that had received rows of pruned commits, `diff` from an earlier commit listed one of four
changed rows.

**Cause.** The range came from the retained log alone.

**Fix.** `diff` is refused if a commit of the range, or a head, is or follows a pruned commit that nothing before the range is known to
follow.

**Test.** `TestHistoryReportsWhatIsPruned` in `internal/history`.

**Cost.** The ancestry of pruned commits is unknown, so a range that starts just after a collection can be refused although it is whole.
