# Binding queries and converting operands ourselves

## Problem

After about a million generated statements had agreed with MariaDB, 43 written ones still gave wrong rows or failed. Two
were a `DELETE` that removed too many. The generator never repeated an expression at two query levels, and compared each column
only with its own family of types. Three faults of go-mysql-server explained most of them:

- Its plan builder finds an aggregate or window by its lowercase text, in any enclosing query.
- It looks a correlated key up in any table below the condition, even through a `LIMIT` or a window.
- It converts a value without its type, in another way in each operator.

## Options

| Option | Result |
|---|---|
| A newer go-mysql-server | Not tried: no version after the pinned one of 2026-08-12 could be fetched. |
| One more patch for each statement | Rejected. It is how the earlier rounds worked, and each left the next form wrong. |
| Rewrite each grouped query into derived tables | Not built. The syntax alone does not say whether a name is an alias or a column. |
| A whole binder of our own | Not built. Privileges, views and triggers are in the library's. |
| **Hide the clauses from the builder, and build their plan in the first rule** | Chosen. The library still resolves tables and names. |

`GROUP BY`, `HAVING` and `ORDER BY` travel as the key of `DISTINCT ON`, the one place where the builder resolves a name against
both the select list and `FROM`. The same code gave `WITH ROLLUP`, windows over groups, and aggregates that belong to an outer
query. Every operand now passes through one conversion that knows both types; on it rest arithmetic, `CASE`, `CAST` and the date
functions, and it replaced six special wrappers. Missing grammar is substituted by text of the same length, so that a view stores
what was written. The protocol library parses a prepared statement itself, so it is given `SELECT 1` instead.

## Wrong guess

`NOT EXISTS` over a derived table with a window seemed to fail because the library prefixes each row of a subquery with the outer
row. Subqueries were made to run without that prefix, and the statement was still wrong: the cause was the index lookup. The
isolation stayed, because it also ends a copy of the plan for each outer row. Its gain alone was not measured.

## What the wider generator found

One grammar nests queries three deep over tables that all have the same four columns. The other fills operators and functions
with 22 column types.

| Form | Result | Fix |
|---|---|---|
| `EXISTS` over a join, without a correlated `WHERE` | **The join planner looped forever** | It is no longer made a join |
| A condition on a derived `COUNT(*)` | **A stack overflow ended the process** | The library's alias that refers to itself is removed |
| A subquery in `ON`; two uses of one common table; `IN (SELECT a - b ...)` | Internal errors | Its columns are shown to the planner; unique table IDs; no join |
| A constant's alias in nested derived tables | Rows lost | The condition stays outside |
| `SELECT outer.s ... HAVING MIN(s)` | Ours: the aggregate went to the outer query | Selected outer columns get an alias |
| Bit operators on fractions; a number as a `TIME`; `GREATEST` of mixed types | Wrong values or errors | MariaDB's rules |

Written probes found the worst one: in a procedure with a parameter `id`, **`WHERE t.id = id` matched every row**. They also showed
that `DATE '2024-02-29'` was plain text, and that `FOUND_ROWS()` was wrong after a sort.

## MariaDB as the reference

In one run of 44,627 nested statements, 38 differed. SQLite, as a third opinion, gave meshdb's rows for 27. Of the other 11, one was
the fault of ours above; the others were not settled, mostly because SQLite lacks their syntax. The generator now leaves out the forms
in which MariaDB 10.11 was seen to be wrong, so no generated test covers them:

- a subquery in `HAVING` that reads a grouping key;
- a window inside an expression, or beside `HAVING` or `NOT IN`;
- `ORDER BY` on a `UNION` that is a scalar subquery; a key of `WITH ROLLUP` that is selected twice.

It also skips the statements that MariaDB refuses for a reference from a nested `HAVING`, and those that meshdb refuses with error
1525. MariaDB takes a mistyped date for zero, so that `DELETE ... WHERE d > 'typo'` would remove every row.

## Last run

On 225 new seeds (2000 to 2164 and 2300 to 2359), 29 of 227,938 statements differed. Three faults of ours were then fixed: a range join
of a `DECIMAL` with an unsigned bound lost rows, `NOT EXISTS` above an empty join failed, and a correlated `EXISTS` over a join
above a derived table did not end. The last is avoided by keeping the subquery; its cause was not found. For ten nested statements
SQLite gave meshdb's rows. Two differences remain and are in `docs/sql.md`: a `TIME` that equals a string with a date, and `IN` or `BETWEEN` over
mixed collations. Others involve the largest `BIGINT UNSIGNED`, which MariaDB takes for -1. Seed 2301 was not settled.
