# The console's past record omitted descendants in the same table

A note's replies were among its related rows, but not in its record at an earlier time. The children of a table whose key column was renamed since were omitted too.

**Cause.** To end cycles, the search skipped each table that it had passed.

**Fix.** It skips the rows that it has passed, and warns of a key column that had another name.

**Test.** `TestConsoleShowsPastDescendantsInTheSameTable`, with a cycle of three rows, and `TestConsoleReportsARenamedKeyInAPastRecord`.
