# `SELECT ... INTO` collected every row

The access tester, a model, found it. A forgotten join condition took the node past 6 GB.

**Cause.** go-mysql-server reads all rows of the query, outside the memory budget, before it reports that there are several.

**Fix.** The query now fails at its second row, with error 1172.

**Test.** `TestSelectIntoStopsAtSecondRow` in internal/sql/engine.

**Cost.** None.
