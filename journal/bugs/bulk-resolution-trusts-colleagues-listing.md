# "Select all" discarded a value that only a colleague had seen

Found by the console tester, a model. A third value arrived on page 2, which another browser of the account then opened. Or one conflict closed and another opened, so that the count was equal.

**Cause.** All API requests of an account were one client, and a previewed request took the account's listing for its own. A dry run also counted the conflicts anew, although the request stated a page's count.

**Fix.** Each login is a client. A conflict that only another client was shown is compared with this client's first count. A dry run with `expected_count` counts nothing.

**Tests.** `TestConsoleDoesNotTakeAColleaguesListingForItsOwn`, `TestConsoleLeavesOpenAConflictThatReplacedACountedOne`.

**Cost.** Memory for each login's listings.
