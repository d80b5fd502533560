# The console could not delete a branch whose commits cancel out

Found by the console tester, a model.

**Cause.** It forced the deletion only if the diff had rows, and the node refuses by the count of commits.

**Fix.** It forces the deletion after either was previewed.

**Test.** `TestConsoleDeletesABranchWhoseCommitsCancelOut`.
