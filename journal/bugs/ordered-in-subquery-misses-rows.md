# `IN (SELECT ... ORDER BY)` missed rows

Found by the clients tester, a model. Queries, updates and deletions silently skipped matches. ORMs keep a relation's order in such a subquery.

**Cause.** The join planner kept the sort between an index and a merge join that needs the index's order.

**Fix.** An `ORDER BY` without `LIMIT` is removed. A list with `LIMIT` becomes a derived table, or stays a subquery. Treating both so made a point query read the whole list, as the SQL tester, a model, showed.

**Test.** `TestOrderedAndLimitedListsKeepEachMatch`.

**Cost.** Not measured.
