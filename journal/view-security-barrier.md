# Views as security barriers

## Problem

An account with only `SELECT` on one clinic's view ran `WHERE name = 1`, and `SHOW WARNINGS` listed every clinic's names. The library moves a query's condition into the view and
puts it first. Strict mode's errors and stored functions saw the same rows, and so did the conditions of `UPDATE` and `DELETE`.

## Options

| Option | Result |
|---|---|
| Put the view's conjuncts first. | Not built. `AND` continues after NULL, and a view's join or subquery runs above the table's filter. |
| Move nothing into a view. | Not built. A key lookup would scan the view. |
| **Move only leakproof conjuncts,** as PostgreSQL does. | Comparisons, `IN`, `IS NULL` and `LIKE` of columns and constants of one class keep their indexes. |

- The operands are aligned first, so a conversion that can warn is visible in the plan. The rule is an allowlist, so a new expression stays outside.
- A condition need not read a value to leak it: `name = 'Bob' AND f()` tells by the call. So a constant expression that was not folded is not leakproof either.
- A comparison with a computed column of the view stays outside, because it would take the column's expression along.
- A plan does not tell a view from a derived table. A list of the statement's views could, but would fail open. So both are barriers, which also replaced the rule for `RAND()`.
  The other conjuncts move to just above the derived table, or a join of two filtered ones would become quadratic.

## Writes

A write merges the view into its statement, so there is no node to stop at. Its `WHERE`, each `ON`, and the condition of each outer view become the last operand of a
`GuardedCondition`, after a copy of the view's conditions. The planner takes the leakproof conjuncts out again. Replacing the view's columns by NULL in excluded rows was
rejected, since it still counts them. The cost: `id IN (SELECT ...)` in a write scans the view's rows, and the view's condition runs twice for those.

`LATERAL` and `JSON_TABLE` have no condition to guard, and are refused beside a written view that filters. If the view filters by a join or subquery, so are derived tables
and an `ON` that cannot name it.

`ON DUPLICATE KEY UPDATE n = f(name)` read an excluded row, and `REPLACE` deleted it, as in MySQL. Both now fail with 1062.

## Writes that join two views

The first test asked only whether a function saw an excluded value. `TestJoinedViewRunsForNoExcludedRow` instead renames the excluded rows, and requires equal warnings, errors and calls.
Its first, wider form found 64 statements that differed, all on views with a subquery. That condition stays above the join, so an excluded row made the join open the second view, or look up its row by the hidden name.

| Option | Result |
|---|---|
| Guard each view's conditions by the other's | Not built. One must run first, and either can be the observer. |
| Compute the second view before the join | Not built. It does not help when both are merged, as in a write to a view of two views. |
| **Refuse a second view, as a derived table already was** | Chosen. It applies only if the written view's condition cannot run in its scan: a join, a subquery, or a conjunct without a column. |

Two more paths were found by reading; only the second was reproduced. The planner restricted a grouped view to the keys of the written view's table, without that view's condition; it now leaves such a table out.
The `CHECK OPTION` of a join read the other view's table unguarded, and under `LOCAL` without its condition, so it also accepted a row that joined an excluded one.

## What a view does not hide

A duplicate key, a row lock, a statement's duration and the estimates of `EXPLAIN` tell that an excluded row exists. `MATCH` ranks by the words of the whole table.
