# `POST /query` said "Nothing was committed" after it had stored rows

Found by the clients tester and the console tester, both models. The script had written a node-local table, or deleted a branch.

**Cause.** `scriptProgress` watched only the session's last commit, and those changes have none.

**Fix.** It also watches `Result.HasLocalChange`.

**Test.** `TestConsoleReportsDurableChangesThatHaveNoCommit`.
