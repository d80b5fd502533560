# Reusing plans

## Problem

Short statements took 2.3 to 3.3 times MariaDB's time. Profiles of the server under one client, at scale 0.1:

| Statement | Parsing | Binding | Analysis | Rows |
|---|---|---|---|---|
| Point query, text | 10% | 11% | 32% | 16% |
| Point query, prepared, 8 clients | | 15% | 27% | 12% |
| A patient's join of 4 tables | 6% | 11% | 41% | 24% |
| A patient's subqueries | 9% | 7% | 37% | 28% |
| Durable `UPDATE` | 5% | 7% | 9% | |

## Options

| Option | Result |
|---|---|
| Skip the analyzer rules that cannot apply | Not built. About 70 rules run, and for a one-table query none takes more than an eighth of the analysis, so the gain was a few percent. It would leave parsing and binding. |
| Plan with the first literals, then overwrite them | Rejected on reading the library. It folds constants, merges ranges, hashes lists and chooses a literal's type by its size, and our own rules round bounds. Each such place would be a wrong result until somebody found it. |
| A key from the printed syntax tree | Rejected. It keeps the parse, and whatever the printer omits would make two statements share a plan. |
| Plan with parameters that have no value | Chosen. |

## Why it is safe

1. A parameter cannot be evaluated while the plan is made, so no decision depends on its value. It has a bind variable as its
   child, which is the library's own sign not to fold an expression. All other constants are in the key.
2. A compared parameter has its column's type, and takes only a literal that is the text of a value of that type. `'2x'`, `1.5`
   or `2147483648` against an `INT` is planned as before, so the rules for mixed types exist once.
3. An index range holds the parameter, and the scan resolves it. The filter above the scan always remains.
4. Only listed types of node and expression are accepted, both before analysis (which folds `NOW()`) and after it.
5. The key has the database and a counter of the grant tables' loads. The settings generation would not do: it returns to its
   old value when a `GRANT` fails, and a plan made meanwhile would survive. Each execution compares the catalog pointers and
   the broken constraints of its own snapshot with the recorded ones. `SET` empties the cache.
6. The scan for literals is naive, and trusted with nothing: the text with placeholders is parsed, and each must be a whole operand.

The cache belongs to a session, so plans are never shared between accounts or goroutines. The price is that a connection
that runs a statement only once or twice gains nothing.

The library derives no range from a parameter, so our own index choice learned lists and ranges. It is simpler than the
library's: on the conformance suites, 735 statements would have got other joins or ranges, mostly for `<>` and nested `OR`s.
So a plan is kept only if it has the joins and indexes of the plan for its literals, with at least as many bounds.

The conformance suites run about 3,200 of their 9,100 statements from the cache. The comparison with MariaDB repeats
statements with 20 sets of literals.

## Figures

The server's CPU time in µs for each statement, with one client, in three alternating runs of one build with the cache off
and on. The load average was 14 to 24. The last five statements were written to check the gain, and not tuned for.

| Statement | Off | On |
|---|---|---|
| Point query | 479, 453, 323 | 233, 226, 184 |
| `OR` of two indexes | 533, 400, 412 | 247, 193, 200 |
| Last encounters | 781, 472, 492 | 262, 215, 233 |
| Join of 4 tables | 1,668, 1,816, 1,448 | 427, 291, 355 |
| Outer joins | 1,090, 1,006, 885 | 290, 234, 262 |
| Subqueries | 1,480, 1,332, 1,523 | 351, 253, 224 |
| Durable `INSERT` | 1,754, 1,910, 2,295 | 1,347, 1,012, 927 |
| Durable `UPDATE` | 1,741, 1,872, 2,040 | 1,155, 1,033, 1,622 |
| `IN` of three keys | 594, 530, 453 | 176, 175, 257 |
| Grouped hash join with a date bound | 1,322, 1,345, 1,320 | 268, 309, 290 |
| Range of a composite key, reversed | 665, 661, 505 | 157, 169, 175 |
| Derived table | 784, 902, 1,019 | 254, 204, 260 |
| `LIKE` with a new pattern each time, never cached | 424, 610, 575 | 470, 403, 527 |

At a load average of about 57, sysbench with 8 threads took 134, 148 and 185 µs without the cache and 66, 62 and 86 with it
for `oltp_point_select`; and 4,917, 6,599 and 10,042 against 4,663, 4,977 and 4,978 for a transaction of `oltp_read_write`.

Three more costs showed once planning was gone. Each was measured by itself, on the point query:

| Change | Before, µs | After, µs |
|---|---|---|
| One timer for each connection's disconnect watch. Setting one for each statement woke an idle thread. | 232, 272, 255, 300 | 170, 174, 159, 158 |
| One write for the answer to `COM_STMT_PREPARE`, not one for each column (prepared for each execution) | 542, 627, 691, 648 | 436, 481, 415, 608 |
| No binding when a statement is prepared again (the same mode) | 559, 584, 626 | 304, 511, 359 |

`meshbench sql --scale 0.1`, three alternating runs at a load average of 43 to 75, as time ratios to MariaDB. The later build
also has cheaper scans, and lacks the last change above. The load hurts meshdb more: the earlier build had 2.3 and 2.4 for
sysbench on a quiet machine.

| Case | Before | After |
|---|---|---|
| Row by primary key | 4.34, 3.75, 2.54 | 1.11, 1.48, 1.40 |
| Join of 4 tables | 6.07, 4.27, 5.44 | 1.25, 1.25, 1.12 |
| Outer joins | 3.50, 5.01, 4.78 | 1.31, 0.97, 1.28 |
| Subqueries | 5.26, 5.09, 5.27 | 1.22, 0.89, 1.19 |
| Commit, 1 client | 1.69, 2.43, 1.94 | 1.81, 1.83, 0.80 |
| `oltp_point_select` | 3.98, 5.16, 4.93 | 2.52, 2.73, 2.25 |
| `oltp_read_write` | 4.05, 4.24, 4.53 | 2.63, 2.46, 1.77 |

What remains of `oltp_point_select` is system calls (33%), Pebble's read (13%) and building the iterators (11%). A durable
write is mostly its commit, with the thread switches around `fdatasync`.

## Wrong guesses and findings

- That hash joins could be left out, as belonging to long queries. A short join with a small lookup table uses one.
- That one failed attempt should fix an argument for good. A single number compared with a date column then ended reuse for
  every later date. Only a column's type does that now.
- That equal plans run equally fast. The operators compiled a comparison only with a literal, so a cached scan was on the slow path.
- `id IN ('a', 'b', 'c')` on a text primary key or unique index scanned its table: 13 ms for a small one. The first
  statement written to check for tuning found it.

Not cached: statements on tables with triggers, and `n = n + ?` with ever new values, whose type depends on the literal's size.
