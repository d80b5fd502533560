# A restored branch that was refreshed twice repeated a merge

A model that corrected restored branches found it on running nodes. The merge opened needless conflicts.

**Cause.** The second refresh listed the first one's commit among the tips that it carried. No other copy of the branch can merge that commit, so the
carried work never counted as merged.

**Fix.** A refresh's own commit is no tip, since it stands only for the tips that it carries.

**Test.** `TestRestoredBranchThatWasRefreshedBeforeItsMergeArrived` in `internal/history/branch`, with up to three refreshes.

**Cost.** None.
