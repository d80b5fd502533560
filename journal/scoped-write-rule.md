# Writes on a scoped node: one rule for the table, one for the statement

## Problem

A scoped node's `COUNT(*)` is its scope's. Release 5 refused a write that used such a total by following it through user and routine variables, cursors, temporary and local tables,
`FOUND_ROWS()`, `ROW_COUNT()` and `LAST_INSERT_ID()`: 1,486 lines in six files, after eight successive fixes. 17 of the 91 open scripts were its misses and needless refusals. A tester then found
six more silent wrong writes in single statements, all because the check guessed from optimized plans: it took "the query reads the owner key somewhere" for "the join follows it", and knew
no `LIMIT` on a `UNION`.

## Options

| Option | Result |
|---|---|
| More tracing | Each fix opened another script. A client can always send a total back as a constant. |
| Only a rule for the written table: `shared` takes inserts, `shared_writable` anything. This was the design review's trial. | All 17 open scripts passed, but five fixed ones failed, two of them by repeating `MAX() + 1` silently. The six new finds, most of them on owned tables, would stay. |
| That rule, with `sum` columns exempt | Rejected by the review without a trial: `SET total = (SELECT COUNT(*) ...)` becomes a wrong difference. |
| Deciding at each scan from its key ranges alone | Not built. A hash join, or another join order, scans a whole table for the same query, so a refusal would depend on row counts. |
| Deciding from the owners of the rows that reach an aggregate | Not built. A scope with one patient would pass every count. |
| **That rule, and one check of a statement's searches** | Chosen. The seven cases of the tester and 16 of the 17 open scripts pass, and so do the two of `MAX() + 1`. |

## The check

An analyzer rule runs on the bound statement, before any optimization, and records for each table reference its enclosing search and the equalities that hold there. It lists the monotonic operators,
so an unknown one is a search. The scans then verify values: constants when they open, and columns for each row that they return. So the verdict depends on the statement and the rows, not on the plan.

The verdict is taken when the write ends, not at each row. `IGNORE` and handlers then cannot swallow it, and "insert unless the key exists" works: writing a missing key withdraws its miss, because an outside row
with that key then gives a visible conflict.

Of the 160 refusals in the old test, 63 are still refused for a `shared_writable` table, 90 only by the rule of the table, and 7 no longer: they pass a total through a variable or temporary table to a new row or an owned one.
One of the accepted cases, `id = 10 OR patient = 1`, is now refused, since no single key covers it.

## Wrong guess

`patient = (SELECT id FROM patients WHERE chart = ...)` first counted as a value that the subquery's scan verifies. If the outer table has no candidate row, the subquery never runs, and a count of 0 passed. It is now a join,
so the outer scan verifies the subquery's constants.

`> ALL (subquery)` first counted as a scalar subquery, and `WITH ROLLUP` as a plain grouping; both stored a result over the scope. An operator that reuses a plan node with another meaning needs its own case in `searchFinder`.
If the planner removes a comparison (`TRUE OR EXISTS (...)`), the scan does not read the compared column, and the statement is refused.

## What remains

- The seventeenth script searches a key that no node has, and then writes. The node cannot tell that from an outside row, and refuses.
- A loop over a cursor can count the scope's rows into an owned or `shared_writable` table.
- A source row is verified even if a later join discards it, so one outside mother can refuse a join that does not need her.
- Reverts and resolutions on a scoped node do not obey the rule of the table yet.
