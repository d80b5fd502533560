# A scoped laptop said "Receiving: done" during its download

Found by the console tester, a model. After a cut, no notice said that the tables were incomplete.

**Cause.** The console and `meshdb status` tested only `remaining_commits`, and a download has no commits.

**Fix.** Both also test the remaining bytes.

**Test.** `TestConsoleFollowsAScopeDownload`.
