# A row's page kept showing an evicted patient

Found by the console tester, a model. It stayed under "Current values", beside "Sync complete".

**Cause.** The page's poll was refused, and a failed poll changed nothing.

**Fix.** A refused poll makes any page stale, and a row's page says that the node does not hold the row.

**Test.** `TestConsoleReportsAnEvictedRow`.
