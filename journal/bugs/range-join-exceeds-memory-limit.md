# A join to ranges exceeded the memory limit

Found by the SQL tester, a model. 100,000 rows joined by `BETWEEN` to 1,000 ranges failed with error 1038.

**Cause.** The library's range join sorts the ranges again for each row, and never closes the sort, whose memory stayed charged.

**Fix.** The planner never chooses that join.

**Test.** `TestJoinToRangesSortsNothing`.

**Cost.** Without an index, each pair of rows is compared.
