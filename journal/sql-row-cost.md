# SQL: the cost per row, and plans that read too much

## Problem

`meshbench sql` missed twice MariaDB's time in a filtered scan (4.3), `NOT EXISTS` (3.5) and one clinic's analysis (2.0). Three
queries are too few to tune to, so I wrote about 135 more in the forms that ORMs and reports send, and compared their answers and
times with MariaDB's on the same 1,000,000 rows. That changed the priorities. The benchmark's gaps were among the smallest: a
date range took 21 times MariaDB's time, a page of a left join 225 times, and four forms of subquery were quadratic.

Figures are median milliseconds of 3 to 9 runs that alternate between two builds and MariaDB, with `GOMAXPROCS=4`, on a machine
with a load average of 30 to 90. Compare only within a row: the same query varied twofold between tables. About 2 ms of each
figure is the harness. `internal/sql/engine/scan_test.go` checks the plans, and their answers against tables without indexes.

## The cost per row

Each step was measured against the build before it. Changes within one step were not measured apart, but most rows depend on one.

| Step | Query | Before | After |
|---|---|---|---|
| 1. Read only used columns, without building versions; filter before converting the rest | Filtered scan | 189 | 122 |
| 1. Covering index reads | `COUNT(*) WHERE clinic_id = 1` | 52 | 9 |
| | `NOT EXISTS`, which became a merge join on the index | 434 | 194 |
| 1. Those, and reuse of Pebble iterators | A correlated `COUNT(*)` for each patient | 1,229 | 372 |
| 2. Convert a constant once, and compare Go values directly | Date range | 816 | 61 |
| | `NOT EXISTS`: its merge join compared text rune by rune | 208 | 110 |
| | Filtered scan | 124 | 114 |
| 2. Own hash join | Joins of 2 and 3 tables | 249, 597 | 113, 346 |
| 2. `SUM` in machine integers until it overflows | Grouping | 114 | 83 |
| 2. Sort keys evaluated once; the scan skips rows beyond the current top N | `ORDER BY began_at LIMIT 20` | 247 | 73 |
| | The same without a limit | 659 | 604 |
| 3. Read ahead on another goroutine | Filtered scan (CPU 122, 123) | 113 | 72 |
| | Grouping (CPU 96, 97) | 94 | 61 |
| | Join of 3 tables (CPU 349, 427) | 320 | 304 |

- **The first guess was incomplete.** Decoding was 35% of the filtered scan, and removing most of it left a flat profile. What
  remains is Pebble's `Next` (15%), stepping over versions (25%) and boxing values for go-mysql-server (20%).
- **go-mysql-server already had a projection,** but only above plain filters and joins. With a subquery or `HAVING` it prunes
  nothing, so no index could cover those queries. Narrowing the schema there would have touched every rule that numbers fields.
  Instead a table keeps its width and returns NULL for the columns that nothing names.
- **Comparisons are compiled when a node starts, not by the planner.** Index selection and merge joins match on the library's
  expression types, and a reused plan must hold no state. The cost is a few allocations per execution.
- **Reading ahead buys time, not CPU.** Step 3 also allocates rows in slabs and removed some per-value costs. Those gains and the
  cost of copying batches cancel at best: some scans use up to 40% more CPU. It starts after 1,024 rows of a range, so short queries
  never pay. I did not split one scan across cores: filters can warn and keep state, so they must stay on the session's goroutine.
- A first point lookup still uses Pebble's `Get`, which stops at the first level that has the key. Later ones use an iterator.

## Plans

"Before" is the build just before each change, which has the steps above or the first two of them.

| Form | Cause | Before | After | MariaDB |
|---|---|---|---|---|
| Correlated subquery with a second condition, or a join (three forms) | The library indexes one filter, and only if no other index was chosen | over 5,000 | 77 to 85 | 42 to 50 |
| `IN (... GROUP BY ... HAVING)` | The join planner gives up, and runs the subquery for each row | over 5,000 | 149 | 54 |
| `IN (SELECT MAX(id) ... GROUP BY ...)` for one patient | The outer table was scanned | 61 | 4 | 1 |
| One patient, with `OR id IN (...)`, nullable `NOT IN`, or `IN` over a join | The whole subquery was computed | 119 to 324 | 4 to 6 | 2 |
| Left joins with `ORDER BY id LIMIT 20` | Joins were planned for all rows | 175 | 4 | 2 |
| The same with `GROUP BY id` | Grouping read all its input | 93 | 5 | 2 |
| `WHERE` on the right table of a left join | It stayed an outer join | 69 | 3 | 1 |
| One patient joined with a view | The whole view was computed | 567 | 7 | 2 |
| One patient of a window, a `UNION` or `HAVING` | The condition stayed above it | 147 to 262 | 3 to 4 | 1 |
| `MIN` or `MAX` of a secondary index, of an alias, or both at once | Only one form was recognized | 29 to 61 | 4 to 5 | 1 |
| `clinician_id <> 7` | An index lookup for nearly every row | 459 | 86 | 44 |

- **A wide range is found by counting, when the scan starts.** There are no histograms, and a reused plan has no constants. Up to
  an eighth of the table's entries are counted, at about a twentieth of the cost of reading their rows.
- **A join under `LIMIT` is planned twice,** for all rows and for the first. My first version trusted the second estimate, and a
  clinic without bookings went from 4 to 448 ms, because the plan read every booking in order and found none. It is now taken
  only if the plan for all rows costs more than reading its first table whole.
- **Keeping `EXISTS` over a join as a subquery made it quadratic at first** (363 ms to over 5 s). That is how I found that the
  library indexes only a subquery's last filter.
- **Removing every sort that an index can replace was a loss** (70 to 240 ms), since it forbids the table scan. Only limited sorts
  are removed.
- **A view gets `key IN (SELECT ...)` rather than being merged or made lateral.** Merging needs new IDs for every outer
  reference and cannot handle groups. Lateral joins planned well in two trials, but fix the join order. The added condition is
  redundant, so the rule can give up anywhere.

## Wrong results found

- `EXISTS (SELECT MAX(x) ...)` was false without input rows: the library drops the aggregate.
- `NOT IN` nested in an `IN` subquery escaped the rule that keeps nullable tests out of anti joins. Forty more seeds of the
  differential test showed it, after the new hash join stopped imitating the library's partial handling of NULL.

## Three forms that read far too much

`DISTINCT` of an indexed column with few values took 49 times MariaDB's time, and `id < 10 OR room_id IN (...)` 9 times. The planner has
no statistics on values, so each new plan decides while it runs, and returns to the table scan.

- **`DISTINCT`** seeks past each value of the index. After one seek for every 512 rows it scans the table from its start; the operator
  above removes the repeated values. Walking on through the index was rejected: one that does not cover the query costs a lookup a row.
- **A range under `OR`** joins the union of indexes if it has under 1,024 entries. The usual limit, an eighth of the table, would
  make a wide `OR` with a `LIMIT` count that many entries before its first row. Even so that form pays 0.1 ms.
- **`mesh_conflicts`** takes an equality on `table_name`, and no longer describes the conflicts of other tables.

`BenchmarkSelectivePlan` and `BenchmarkConflictsOfOneTable`, 200,000 rows, milliseconds, three alternating runs on a busy machine:

| Query | Before | After |
|---|---|---|
| `DISTINCT`, 90 values | 79, 67, 70 | 0.43, 0.43, 0.39 |
| The same, sorted | 63, 64, 59 | 0.34, 0.31, 0.35 |
| `DISTINCT`, 20,000 values | 128, 143, 99 | 112, 130, 147 |
| `OR` with a narrow range | 104, 115, 101 | 0.14, 0.12, 0.12 |
| `OR` with a wide range | 125, 176, 135 | 130, 151, 126 |
| The same with `LIMIT 10` | 0.046, 0.049, 0.043 | 0.16, 0.17, 0.15 |
| One conflict's `detail`, beside 20,000 in another table | 123, 205, 135 | 0.20, 0.21, 0.19 |

## What remains

| Form | Time ratio | Cause |
|---|---|---|
| Grouping by a foreign key, `COUNT(DISTINCT)`, a count per parent | 2.4 to 3.4 | MariaDB groups in index order; we hash |
| `UPDATE ... JOIN` of one clinic | 3 | The library's row splitting, and a second read of each row |
| Large `OFFSET`; a correlated subquery for each of 20,000 rows | 3.1; 2.2 | Skipped rows are converted; a subquery's iterators are built for each row |
| A correlated range, `WHERE c.id > b.id` | 1.1 | Quadratic in both systems |

## Four joins that compared every pair

Elapsed seconds on a table of 1,000 rows, in three alternating runs with equal results:

| Query | Format 3 | Now | Change |
|---|---|---|---|
| `a.price * 0.5 = b.price * 0.5` on `DOUBLE(9,2)` | 1.3 to 1.5 | 0.012 to 0.023 | The equality has a tolerance, so no hash key fits. `bandIndex` sorts the right rows after the fourth left row. |
| `p LEFT JOIN (q, r) ON ...`, for 20 rows of `p` | 10.0 to 10.4 | 0.003 to 0.011 | A conjunct of `ON` that joins `q` and `r` moves into their join. |
| A recursive CTE on an unindexed column | 0.36 to 0.50 | 0.003 to 0.004 | The iterations share one hash table, of up to 500,000 rows. A larger table is still scanned for each row. |
| `LATERAL` with an indexed equality | 0.25 | 0.008 to 0.012 | The rule for correlated keys took the scope of a lateral table for none. |

The last cause also gave a wrong answer, which comparing the new plans with MySQL found: `a.id = 5` inside a `LATERAL` query became a range on the `id` of its own table.
