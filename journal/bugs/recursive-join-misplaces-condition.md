# A join in a recursive CTE returned wrong rows

A tester, a model, found it. `FROM x, staff s, teams t WHERE t.leader_id = x.id AND (s.manager_id = x.id OR s.team_id = t.id)` returned a row outside the hierarchy.
After [the fix of slow comma joins](recursive-comma-join-scans-table.md), other orders and joins with a derived table also lost rows or failed with error 1105.

**Cause.** The library gives the columns of a working table a table ID that the table lacks. Join reordering then put their conditions in joins without that table.

**Fix.** `bindWorkingColumns` gives the columns the table's ID. Of 1,500 random recursive joins, none differs from SQLite; 286 did at d66b3e67.

**Failed attempt.** With only that, hash joins on those columns became possible and replaced index lookups. `hasWorkingTableKey` rules them out.

**Cost.** None known.

**Test.** `TestRecursiveJoinHasOneResultInEachTableOrder`.
