# "Combine" showed the result of lazy texts only as a reference

Found by the console tester, a model. The dialog showed both inputs.

**Cause.** No row has the combined value before the commit, so no request can fetch it.

**Fix.** The resolution passes the content to its preview, up to about 1 MiB in all.

**Test.** `TestConsoleShowsTheCombinationOfLazyTexts`.
