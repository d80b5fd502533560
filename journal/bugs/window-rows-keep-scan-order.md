# A window did not order its query

Found by the clients tester, a model. Drizzle ORM's nested `orderBy` with `limit` returned the first child instead of the latest. SQL guarantees no order, but MySQL returns the window's.

**Cause.** The operator kept the input's order.

**Fix.** It returns the order of the last window that has `ORDER BY`.

**Test.** `TestWindowOrdersTheRowsOfAQueryWithoutOrderBy`.

**Cost.** One more list of the rows; not measured.
