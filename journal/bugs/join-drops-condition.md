# A join drops one of its conditions

The clients tester, a model, found it on running nodes. An inner join of four tables, or a join after a `LEFT JOIN`, returned rows that a condition excludes. `UPDATE` and `DELETE` changed them.

**Cause.** go-mysql-server joins two inputs as soon as one condition allows it, and omits the others that its reordering rules refuse. The planner repeated only the conditions on the optional side of an outer join.
The library's rule for cross joins also moved a `WHERE` into the optional side of an outer join, or into a join without one of its tables.

**Fix.** `keepJoinConditions` compares the plan with the query, and adds each omitted condition as a filter. Where a filter cannot replace it, the join is planned again without the search for an order.
No condition is repeated. `convertCrossJoins` replaces the library's rule.

**Cost.** An omitted condition is evaluated after all joins, and some joins are planned twice. Neither was timed.

**Test.** `internal/sql/engine/join_conditions_test.go`.
