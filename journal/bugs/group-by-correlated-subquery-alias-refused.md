# Grouping by a correlated subquery was refused

The tester of everyday use, a model, found it. Django's `annotate(Exists(...)).values(...)` failed with error 1105.

`ONLY_FULL_GROUP_BY` compared subqueries by address, and each pass copies a correlated one. The check now compares their text.

`TestGroupingByCorrelatedSubquery` shows it. No cost was measured.
