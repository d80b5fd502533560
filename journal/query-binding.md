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
| One more patch for each statement | Rejected. It is how the earlier fixes worked, and each left the next form wrong. |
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

## The last differences

On 225 new seeds (2000 to 2164 and 2300 to 2359), 29 of 227,938 statements differed. Four kinds were ours: a range join of a `DECIMAL`
with an unsigned bound lost rows, `NOT EXISTS` above an empty join failed, [join planning did not end](statement-limits.md#a-loop-in-the-join-planner), and
`IN` and `BETWEEN` chose a collation for each pair of operands instead of one for all. `CASE` and `FIELD` had the last fault too.

In every other kind MariaDB 10.11.19 contradicts itself:

| Seed | Its result | Its result for an equivalent, which is meshdb's |
|---|---|---|
| 2351 | `WHERE elapsed = '2024-03-01 00:00:00'` finds no row | `WHERE IF(..., 1, 0)` finds it, as `<=>` and `IS TRUE` do for such a string |
| 2301 | `FIRST_VALUE(id) OVER (ORDER BY id)` is 2 for the IDs 1 to 5, beside a window `OVER ()` | 1 without that other window |
| 2300 | `WHERE id IN (correlated subquery)` loses its row under a window | The row is there without the window, or for `COALESCE(id) IN` |
| 2311 | No `FLOAT` is below `(SELECT 18446744073709551615)` | All are, in a join with that value |
| 2093 | `FIELD(18446744073709551615, -1)` is 1 | `18446744073709551615 = -1` is 0 |
| 2032 | A selected column is NULL in every row once it is also the left side of `IN` | Its stored values, for `COALESCE(k) IN` |
| 2139, 2122 | A subquery in the `ON` of a correlated outer join gives wrong matches | Right ones for `ON IF(..., 1, 0)` |
| 2261 | `SELECT DISTINCT ... GROUP BY n, k HAVING k >= 2` returns the group of k = 1 | (Checked against the table's five rows) |
| 2266 | A correlated `SUM(DISTINCT k)` matches where its own query returns NULL | No match when that query is not nested in another |
| 2166 | `2 IN (subquery with HAVING on a GROUP_CONCAT)` is false, though the subquery returns 2 | True over a derived table |
| 5042 | `SELECT DISTINCT` with a `GROUP_CONCAT` returns one row twice | Once, under a second `DISTINCT` |
| 5158 | `0 = ALL (SELECT COUNT(DISTINCT ...))` is false where that count is 0 | True for `IF(COUNT(*), COUNT(DISTINCT ...), 0)` |
| 91039, of the first generator | A prepared `code BETWEEN 'A' AND 'a '` finds 2 rows through a `PAD SPACE` key | 10 for `IF(..., 1, 0)`. A write cannot be repeated, so MariaDB alone now always scans there. |

Leaving each form out, as above, would also have ended its testing, and a list of seeds breaks with each change of the generator. So the
generator now writes **barriers** into each statement: parts that keep its meaning and stop an optimization, such as `IF(condition, 1, 0)`. Both
servers get the statement without them. Only if they differ does MariaDB get it with them; if it then returns meshdb's rows, it has contradicted
itself, and the statement is logged and not counted. A fault of ours can pass only if MariaDB has the same one in the plainer plan.

Two barriers failed. MariaDB removes `PARTITION BY ''`, so the empty partition is now `x <=> x`. And `materialization=on` did not change seed 2166.

## Further seeds

| Seeds | Build | Statements | Differences |
|---|---|---|---|
| 6000 to 6199 | 2dd6ad9 | 202,599 | None |
| 6400 to 6499 | a625630 | 101,286 | One ours, one MariaDB's |
| 9000 to 9199 | c812455 | 214,593 | One ours, one MariaDB's |
| 9200 to 9399 | c91972f | 214,595 | Two ours, three MariaDB's |
| 9400 to 9589 | a2686c0 | 203,858 | Three MariaDB's |
| 21000 to 21149, and 20003 to 20022 of the first generator | a55cc62 | 226,315 | One MariaDB's |

So one clean run of 200,000 proves little: these runs found four faults of ours in 1,163,000 statements. These were fixed:

- The sort keys of a derived table were matched to its query's columns by name (6489), and a reversed merge join lost rows before NULL keys. The generator
  had never checked the order of a nested query. The form that does found 8 differences in 35,946 statements.
- `NOT EXISTS` above a join lost rows if its condition implied that two outer columns are equal (9124).
- `MAX` over a filtered derived table in a correlated subquery returned the minimum (9319). The first fix had caused that.

Seed 9250 failed with error 1105, and seemed to need views and an outer join. The cause was wider, and also lost rows: the library turns `= (subquery)` into a join
as it does `IN`, but our rules protected the tests nested in only the latter. In seed 20003 of the first generator, a conversion hid a correlated subquery from the
join planner, which took it for a constant key.

MariaDB contradicts itself on the rest, and these seven have no barrier yet. For 9367 and 9379 a window is wrong beside another, and right once its
keys are in `COALESCE`. For 9325, `SELECT DISTINCT ... ORDER BY 1 DESC LIMIT 1` returns 2, and 4 without `DISTINCT`. Without `DISTINCT`, 9456 and 9526 also have the row that they lacked.
For 9545, `MAX` over a window differs between two peers, and from the same `MAX` in a subquery.
For 21069, a subquery beside `SUM(DISTINCT)` reads the previous group's key, and its own beside `SUM`. Seed 6346 crashes MariaDB.

## The library's suites

Each statement that has been skipped since format 1 was run on both servers. 43 give MariaDB's rows. Three had hidden
a regression to an error: `NAME_CONST` of a `DATE` literal, twice, which is fixed, and `GROUP BY` on an alias that two selected expressions have,
which is fixed too. One statement that MariaDB refuses is accepted, and one is the text of a plan. The list was not
the whole story, because the harness also skips whatever meshdb refuses by name. Comparing the skipped tests of both builds showed that
`(SELECT 1, 2) IN (SELECT 1, 2)` had become such a refusal. It works again.

## Refusals that must not reach stored expressions

An illegal mix of collations, and `YEAR('2024-02-00')`, are refused in statements. A `CHECK` or generated column must keep its result, which replicates. A test of the
session's type was not enough for that: the library also evaluates generated columns inside each `INSERT` and `UPDATE`, so those are exempted in the plan.

Two differences are only narrowed, because the library recognizes its types by identity, and a type of ours would not be a number or text to its operators. The scale of
`FLOAT(M,D)` is traced through the plan to a result column, but not through expressions. `latin1` text that is too long only in UTF-8 is refused by name.

## Sakila

The 41 statements of its schema 0.8 were transcribed, with shortened bodies for the functions, and given 45,000 random rows. Four are refused by name: three stored
functions, and the table with a `FULLTEXT` index. With that table created without its index, all seven views and three triggers agree with MariaDB. The three
procedures are created, and fail when they reach a stored function or a temporary table.
