# A revert hid an offline laptop's branch merge

Found by the core tester, a model. A laptop corrected a mistake on a branch and merged it, while the server reverted the mistake.
The prior value was shown, and the correction was only in a conflict.

**Cause.** Reverts and merges both write at `derived` priority, so the later clock won. Two `pending` versions behaved alike.

**Fix.** A revert's values have the flag `IsPriorValue`, and rank below the other versions of their priority. Ranking by the
commit's kind needs no flag, but would have changed what stored rows show.

**Test.** `TestRevertKeepsMergedEditShown`, `TestRevertOfMergeKeepsEqualValueOfLaterMergeShown` and
`TestRevertKeepsMergedValueThatHadLostHidden` in `internal/history/branch`.

**Cost.** A spare bit of the annotation, which builds before semantics version 3 cannot read. Speed was not measured.
