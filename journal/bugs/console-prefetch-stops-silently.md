# A reload stopped "Fetch for offline use" silently

Found by the console tester, a model. The page then said "Sync complete".

**Cause.** The fetch ends with its request, and the status describes only a running one.

**Fix.** The browser records a fetch until it has its result, and the Sync page reports one without a result.

**Test.** `TestConsoleReportsAFetchThatAReloadStopped`.
