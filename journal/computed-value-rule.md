# Computed values are decided from the column and the cell

## Problem

Two nodes that each turn 10 into 9 have removed two items, so equal values must conflict if they were computed. And a backfill that assigns an added column its default changes no row, but must compete with
another node's value. Release 5 guessed both from SQL: it remembered the rows that each connection and the node had read, followed variables, functions and temporary tables, and classified `UPDATE` conditions as
those of a migration or of an application. Those 973 lines had five open scripts, three with silently wrong results. A read on another node, or before a restart, could never be seen.

## The rule

1. An update is computed if it changes a quantity, or its expression has any input.
2. The first assignment to an added column's cell writes a version, except under `latest` and `max`. A default has `derived` priority. Under `sum` it is a value, unless it has the form `c = c + x` or `c = c - x`.

The three silent scripts pass. Five fixed ones get a conflict: three first increments of an added `sum` cell, which pass again once the migration assigns the column, and two whole-row saves, which show the right value.

## Rejected

| Option | Result |
|---|---|
| Part 1 without part 2 | In the design review's trial, 12 fixed scripts became silently wrong. |
| Exempting `sum` from part 2 | Six totals doubled in that trial. |
| No exception for `c = c + x` | The review proposed that. A test of three nodes that increment a new `balance` then showed 3,122 in a conflict instead of 3,133, which is the main use of `sum`. That form states a difference, so it needs no guess. |
| Any assignment in a routine is computed, since its variables are constants in the plan | The trial did so. A trigger that sets `status = 'active'` on two laptops would conflict. The compiler now lists the assignments that have a variable. |
| Any `VALUES(column)` is an input | The trial did so. Two nodes that upsert one constant row would conflict in every text. It now counts only if the inserted rows have an input. |
| Only updates, never inserts | `SELECT n`, and then `REPLACE` with `n - 1`, would count once, which release 5 caught. An insert over a row of the transaction's snapshot counts for its quantities. |

## Cost

The review ran a backfill of 100 rows on two nodes, and got 100 conflicts instead of none. Equal numeric status codes conflict unless the column is `latest`.
The benchmark's deliberate equal overlaps now give different values in a number, so that both releases list the same conflicts.
