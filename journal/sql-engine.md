# What go-mysql-server does, and what meshdb does itself

## Problem

A trial backend had shown that go-mysql-server is practical, with eight traps. The plan was to implement its storage
interfaces and patch each trap with an analyzer rule. Reading its source showed that most of the traps have two causes:
it decides when transactions end, and it assumes that every constraint holds. Here a merge can leave duplicates, orphans
and NULLs in the tables, and a commit can lose a race after the statement has run.

## Decision

go-mysql-server parses, plans and evaluates. The rest is ours.

| Part | Its way | Why that failed | Ours |
|---|---|---|---|
| Commit | An iterator commits when it is closed | Reading a view committed the transaction. A killed UPDATE stayed half applied. A statement cannot be retried once its rows are sent. | The session hides its transactions from the library. One runner takes a savepoint, runs, commits and retries. |
| Protocol | Its server handler | A second path beside the in-process one, with four goroutines for a query. | A handler on the vitess listener, over the same runner. |
| Foreign keys | Builds a graph of editors for each statement | A key created under `foreign_key_checks=0` scanned its table, and one orphan blocked all inserts. It refuses an INT child of a parent widened to BIGINT. | Prefix lookups on the encoded keys, in `row_writer.go`. |
| CHECK, NOT NULL | Tests the new row | A row in a conflict rejected edits of its other columns. | Refuses a break only if the old row did not have it, with the store's evaluator. |
| DDL | A hook for each step | ADD COLUMN with a default updates every row; CREATE TABLE is many changes; RENAME TABLE ignores the databases that it names. | Each plan node becomes one catalog change. |

Only our side was built, so there are no timings of the alternatives.

**Constraints that do not hold.** Reporting no index as UNIQUE and no column as NOT NULL is always right, but it spoils
`SHOW CREATE TABLE` and plans. A query now gets a table without just those declarations that have an open conflict in its
snapshot. That costs nothing if the table has no conflicts, and otherwise a seek or two for each declaration.

**Locks for DDL.** Binding touches the current database before the target is known, so locking on first use would lock
the node for a change to a branch. The statement first runs without a lock, stops at its first write, and runs again with
that store locked. The same loop escalates an autocommit statement after three lost races.

## Wrong results beyond the eight traps

Each has a test.

| Symptom | Found by | Fix |
|---|---|---|
| `SET name = 'Smith'` on `'smith'` was skipped under a case-insensitive collation | Reading `Row.Equals` | Assigned columns get a binary collation in the row schema |
| `SET age = 99999999999` stored 2147483647 without a warning | Test of error codes | A range check around each assignment |
| `SET n = n--1 WHERE id = 7` lost its WHERE: the parser takes any `--` for a comment | Test of the script splitter | A space is inserted before parsing |
| `UPDATE a CROSS JOIN b` read its own writes, and updated rows three times | The library's own suite | An input that can rescan is read to its end first |
| `WHERE outer.id = 2` in a subquery became a lookup on the inner table's `id` | Writing our own index choice, which had the same flaw | Such conditions are hidden from index selection |
| `IN (127, 1.5)` matched 2 | Random conditions against an unindexed copy | Hashing only for lists of one type |
| `IN` and `<=>` ignored collations | Reading the code of the last fix. The random test could not see it: both of its sides were wrong | Rewritten to equalities |
| `d > 99999` on an indexed DECIMAL(4,1) was an error | The random test | Indexes declare wider types, and the backend does the rounding |
| GROUP BY raced on the transaction, and blocks forever if an aggregate fails with its channel full | Race detector; reading | Our own single-goroutine iterator. Buffering the input, tried first, cured only the race |
| `FLOOR` and `CEIL` rounded a DECIMAL in place: `SET x = FLOOR(x)` changed nothing | A guard built on `FLOOR` that never fired | They get a copy, in checks and generated columns too |
| `SUM` of integers read `3e+06` | Counting imported rows | Doubles are formatted as MySQL does |
| `SHOW CREATE TABLE` printed an ENUM default as `'1'`, which does not load | Round-trip test | The label is supplied |

Wrong guesses:

- That a prohibitive cost would keep `NOT IN` from the join plans that ignore NULLs. A hint overrides any cost, so a rule now
  rewrites the nullable case to `IN ... IS FALSE`, which is never turned into a join.
- That added rules always run. Simple statements take fixed rule lists. One global list reaches simple writes, and a
  simple SELECT is marked as having a subquery when it needs a rule. The only global hook that reaches it would turn off
  the shortcut for every point select.
- That the conformance suites passed. The join and index suites were being skipped whole, because one table of their setup has
  a VECTOR column. A refusal during setup is now a failure, which added about 800 cases.

## Wrong results that a driver test found

The tests in `driver_test.go` run under each combination of `interpolateParams` and `parseTime`. Most of the faults that they
found needed no unusual input.

| Symptom | Cause | Fix |
|---|---|---|
| `TIME` read `08:30:00.000000`, and lost its fraction in a prepared statement | The library has only `TIME(6)`, and declares no fractional digits | Own type with a precision. The library tests for its concrete type, so operands get that back. |
| `CAST(time AS CHAR)` was NULL; `CONCAT` and `LIKE` failed | No conversion from `TIME` to text | Own conversion |
| `LIKE 'a\_b'` matched nothing, nor did `row_key LIKE '[1]'` | Rewritten to an equality with the backslash, or with JSON | An explicit `ESCAPE` stops the rewrite |
| `SUM(fee) + 0.01` was a rounded `DOUBLE` | Retyping result columns left every expression above the sum as it was | `SUM` is replaced when it is bound. The conformance runner converts to the `float64` that the library's suites expect. |
| `SET SESSION TRANSACTION READ ONLY`, `COMMIT AND CHAIN` and `CONVERT TO CHARACTER SET` did nothing or half | The parser drops the last two | Implemented |

Comparing the numbers of expected errors in the library's suites, instead of accepting any error, showed two differences, both harmless.

Not fixed: trailing spaces count under `PAD SPACE` collations. Both the stored keys and the library's comparisons would have to change.

**Failed logins.** The HTTP limiter reserved an attempt before checking the password, so a pool that opens more than ten
connections at once would have been refused. The shared limiter decides after the check, atomically, which bounds parallel
guesses as well and costs a correct login one map lookup.

## Plans

The cost model takes rows per key from the store's exact row counts: children ÷ parents for a foreign key, else 1 in 1,000.
For `state = 0 AND patient_id = 7` the library took the first index by name. A fixed guess cannot fix that, since
it does not know that `state` has one value; so when several indexes compete, planning counts up to 256 entries of each.
`DELETE ... WHERE x IN (subquery)` and a trigger's `WHERE id = NEW.x` scanned their tables, and now use indexes.

Timing 30 forms of write on tables of 100,000 rows, where a scan takes 50 to 300 ms and a lookup about 1 ms, found more scans.
The library has a rule for most of them, but runs it only for a SELECT.

| Form | Fix |
|---|---|
| `INSERT ... SELECT ... IN (subquery)`, `DELETE t FROM t WHERE x IN (subquery)` | The rule that makes a join is applied to their input |
| `UPDATE` or `DELETE ... ORDER BY id LIMIT n` | The rule that takes an order from an index is applied below the `LIMIT` |
| `id = (SELECT MAX(id) ...)` | Kept from becoming a join, in which an aggregate cannot be a lookup key; the subquery is the key |
| `(a, b) IN ((1, 2), (3, 4))` | Expanded to equalities, up to 256 rows, for the union of index lookups |

Still scanned: the subquery of `NOT IN` on a nullable column, and `= (subquery)` in the query of an INSERT, where an early
error would escape `IGNORE`.

A lookup join drops its condition and converts the key, so 1.5 found the integer 2. Such a join has a prohibitive cost, and a
guard on the key in case a hint forces it.

## Speed

`go test ./internal/sql/engine -run XXX -bench . -cpu 4`: 20,000 patients and 200,000 visits on disk, with the client in the
same four cores. The 32-core machine had a load average of 40 to 65, so these are lower bounds, and noisy.

| Statement | Per second, in two or three runs |
|---|---|
| Point select, 1 client | 5,028; 5,119 |
| Point select, 32 clients | 15,280; 19,208 |
| One patient's visits, by a join | 1,636; 2,261 |
| Durable insert, 1 client | 341; 526 |
| Durable insert, 32 clients | 3,554; 5,559; 8,261 |
| Durable update, 1 client | 485; 699 |
| Durable update, 32 clients | 3,028; 2,316; 8,294 |

A write takes about 0.22 ms of CPU in the server: 29% commit, 18% binding, 12% row reads, 9% parsing, 9% analysis. With one
client, the rest of its 1.4 to 2.9 ms is waiting for the disk and for a core. Half of the binding is parsing column defaults
again, which a cache could remove.

Bulk load converts text through the library, which tries many forms for a date. Parsing the usual forms first gave, in
alternating runs, 97,000 → 109,000, 126,000 → 153,000 and 124,000 → 125,000 rows/s. Importing 3,000,000 rows into 80
tables, one `meshdb import` after another, took 40 s on the same loaded machine.

### Cascades and bulk restore

100,000 parents with two children each, on an in-memory file system, in three alternating runs at a load average of about 90:

| Statement | Before, s | After, s |
|---|---|---|
| `UPDATE` of every parent's key | 8.3; 7.2; 6.1 | 3.8; 4.3; 4.8 |
| `DELETE` of every parent | 4.3; 4.3; 4.0 | 2.3; 3.5; 3.1 |
| `restore` of 100,000 conflicts | 5.2; 4.4; 5.2 | 3.9; 4.3; 4.5 |

The changes were timed only together; the shares come from the profile. Each scan for children took a copy-on-write snapshot of
the write set, so the next write copied a path of the tree: 1.4 of the update's 5.4 s, and much of its garbage. That scan ends
before the next write and needs no snapshot. Each child was also read twice, which is needed only if it has children itself.
The restore spent 1.7 of 3.9 s growing slices; those for versions are now sized once, a gain close to the noise. What remains of
a cascade is mostly one Pebble seek for each row.
