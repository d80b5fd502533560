# `IN (SELECT ... ORDER BY)` missed rows

Found by the clients tester, a model. Queries, updates and deletions silently skipped matches. ORMs keep a relation's order in such a subquery.

**Cause.** The join planner kept the sort between an index and a merge join that needs the index's order.

**Fix.** A list with `ORDER BY` or `LIMIT` becomes a derived table, or stays a subquery.

**Test.** `TestOrderedAndLimitedListsKeepEachMatch`.

**Cost.** Such a subquery is computed whole; not measured.
