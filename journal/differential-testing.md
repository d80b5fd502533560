# Comparing SQL with MariaDB

## Problem

go-mysql-server's own suites passed against the backend, but they hold what its authors thought of. A clinic's report that is
quietly wrong is worse than one that fails, so the answers had to be checked against a database with no shared code.

## Method

`test/mysql` generates rows, queries and writes from a seed, over five tables with 15 column types. The value sets are tiny
(about eight values a type), so that joins match, keys collide and collations matter. A quarter of the statements are prepared.
Failures are not shrunk: the test prints the shortest of each form, which at thousands of statements is nearly minimal already.

The first run, of 6,757 statements, gave 191 differences, and 50 of 4,320 against a full scan over open conflicts. None came
from the conflicts themselves.

## What was wrong

| Form | Wrong result | Fix |
|---|---|---|
| `a LEFT JOIN b JOIN c ON a.x = c.x AND b.y = c.y` | Reordering moved the outer join up and dropped `b.y = c.y`: 47 extra rows beside 3 | A filter above the joins repeats such conditions |
| `EXISTS` with `OR`, or on collated text | The left row came once for each match | Such conditions are hidden from the rewrite to an inner join |
| Hash join on several columns | Collations ignored, types not converted | Own key |
| `<=>` as a join condition | NULLs did not match | Expanded before planning |
| `DISTINCT`, `COUNT(DISTINCT)`, `UNION`, `INTERSECT`, `EXCEPT` | 'a' and 'A' distinct under `_ci`; 1 and 1.00 distinct; errors on TIME and binary values | Own operators, on exact keys instead of 64-bit hashes |
| `UNION ... ORDER BY` over mixed numbers | Sorted as text, unsigned, or without fractions | The casts and sort keys are retyped |
| `SUM(x) OVER (ORDER BY ...)` | Wrong frame for `DESC`, text, dates, NULLs or a second key; 0 or NaN for only NULLs | Own window operator |
| `ORDER BY` a column of an outer merge join | NULLs last | The sort is kept |
| `fee = 1.499` on `DECIMAL(6,2)` | Found 1.50: the binder rounds the literal | The parser hides the literal from it |
| `BIGINT` against unsigned or text; `1.5 IN (SELECT integer)` | Compared as `DOUBLE`, or rounded | Operands get one type before planning |
| `ENUM < 'text'`, `MIN(enum)` | Compared by position; an unknown member was an error with an index | Compared as text |
| A lookup key longer than its column | Error 1406 from a `SELECT` | Lookups use the widest type |
| `SUM` of integers | Rounded above 2^53, and typed `DOUBLE`, which Go cannot scan into an integer from 1,000,000 up | Exact, and typed `DECIMAL` |
| `REPLACE`, upsert of 'a' to 'A', `DELETE ... JOIN` | Wrong row counts; a joined row was processed once for each match | The backend counts; the input is made distinct |

A second round ran 214,500 statements (seeds 1000 to 1149) and added derived tables and scalar expressions. Reading the rules
around each failure found as much as the generator did, which never has an empty table.

| Form | Wrong result | Fix |
|---|---|---|
| `SELECT MAX(id)` of an empty table | No row instead of NULL, so `COALESCE(MAX(id), 0) + 1` returned nothing | The aggregate stays, above a scan of one row |
| `ORDER BY` in a self-join | The index of the other occurrence gave the order | The sort is kept |
| `DOUBLE IN (SELECT integer)` inside `EXISTS` | Rounded; the first fix ran before `EXISTS` was unnested | It runs after |
| `GREATEST(-0.5, 0)` | -0.5 | Own comparison |
| `CASE fee WHEN 1.499`, `NULLIF`, `(id, fee) > (1, 1.499)` | Rounded | Expanded into aligned comparisons |
| `GROUP_CONCAT(DISTINCT)` | Collation ignored | Its input is made distinct |

After these fixes, seeds 2000 to 2119 ran 200,400 statements without a difference.

Real clients found three more. `mariadb-dump` exited with status 2 and no message at the first trigger, because
`SHOW CREATE TRIGGER` named the server's collation as the database's. MariaDB dumps `YEAR` as `year(4)`, which did not parse.
And `REPEAT('x', 1e10)` had no bound.

## Functions and conversions

The generator had compared rows and joins, but hardly any function. One list of about 170 probes, each run on both servers, found
more wrong values than the first two rounds together. A grammar of typed templates, nested two deep, then found the rest.

| Form | Wrong result | Fix |
|---|---|---|
| An `ENUM` or `SET` assigned to text, a variable or another `ENUM`; in `CONCAT_WS`, `COALESCE`, `IF` | **Stored or returned the ordinal**, also from a trigger's `NEW` | The library converts values without their types, so the operand is wrapped where its type is known |
| A `DATE` as text; as a number | Gained " 00:00:00", so `LIKE '%31'` missed; Unix seconds | The same |
| `BIGINT` `+`, `-`, `*`, in `ON DUPLICATE KEY UPDATE` too | **Wrapped around and was stored** | Error 1690 |
| `''` assigned to a number; a `TIME` above 838 hours | **Stored 0; stored the limit** | Refused |
| `CHECK (fee > 0.005)`, and such a condition in a trigger | **Stored as `fee > 0.01`** | The literal is hidden from the binder by a wrapper that keeps its text |
| `STR_TO_DATE` of 31 February | 2 March | NULL |
| `DATETIME(3) + INTERVAL` | Lost the fraction | Evaluated as `DATE_ADD` |
| `AVG` of integers | A `DOUBLE` | A `DECIMAL` with four more digits |
| `ROUND(a / b, 2)`, `CEIL(0.01)`, `SIGN(0.01)`, `ABS` of `TINYINT` -128, `STD` of integers | Rounded twice; 0; 0; -128; rounded to an integer | Own functions |
| `CAST` to `DECIMAL` or `CHAR(n)`; `&` above 2^53 | Not rounded, or 0 out of range; cut inside a character; 0 | Own |
| `LPAD`, `RPAD`, `INSERT`, `LOCATE`, `FIND_IN_SET`, `FIELD` | Counted bytes; ignored case under every collation | Own |
| `GROUP_CONCAT` | Skipped empty strings and all arguments but the first | Own |
| `GREATEST(date, '2024-01-01')`, `%y` of 2005, `WEEK(d, 3)` on 31 December, `HOUR('100:00:00')`, `DATEDIFF` over 292 years | 0; 5; 53; NULL; 106,752 | Own |
| `(a, b) NOT IN (subquery)` | NULL taken for a value | Own, with the three-valued rule |

Rounding `AVG` to its type was not enough. MySQL rounds it only for display, so `100 * AVG(flag)` is 33.3333 and not 33.3300.
Carrying hidden digits through the plan would have needed a rounding at every other consumer. Instead the parser writes an
`AVG` under arithmetic, `ROUND` or `CAST` as `SUM / COUNT`, for which the library already keeps those digits.

Two fixes broke something that had relied on the fault. The console's search lowercased `CONVERT(x'..' USING utf8mb4)`, which the
library leaves binary; only `LOCATE` ignoring case had made it work. And correcting that conversion changed nothing in `WHERE`,
because the analyzer evaluates constants before the rule that aligns operands. Constants are now aligned first.

After these fixes, seeds 7000 to 7049 ran 162,752 statements. One differed: a `DELETE ... LIKE 'a%'`, where MariaDB missed rows.

Rarer forms, fixed later:

| Form | Wrong result | Fix |
|---|---|---|
| `SUM` or `AVG` of text such as '1abc' | Counted as 0 | The operand is cast |
| `y = 24` on a `YEAR` | Missed 2024 | The literal gets its century |
| `FORMAT` above 2^53, or of a `DOUBLE` half; `EXTRACT(WEEK)` | 0 or wrong digits; one week late | Own; `WEEK` |
| `CAST` of a `DOUBLE` half, or of a `BIGINT UNSIGNED` above 2^63, to `SIGNED` | Rounded away from zero; clamped | Own operand |
| `SUM(a / b)` or `AVG(a / b)` without `GROUP BY` | Each quotient was rounded: three thirds were 0.9999. MariaDB does that too, but only in groups and windows. | Only the total is rounded |
| `(n DIV 200) - 1` | Error 1690: the library types 200, and so the quotient, as unsigned. The `BETWEEN` in the failing statement was innocent. | Own `DIV` |

Still different is the row count of a `REPLACE` that changes nothing. It is two, the sum of deleted and inserted rows; MariaDB
reports one or two, depending on the table's keys and triggers.

## Review of the plan cache and the new operators

The review read the cache, the scans and the planner's rules, and then tested what the generator cannot reach. Its tables have
16 rows, and several new rules apply only from 40 to 1,024 rows. `TestLargeTablesMatchMariaDB`
runs about 280 written scripts on 4,000 rows, each with eight sets of literals.

The guess was that the faults would be in the new code. None was:

| Suspect | Test | Differences |
|---|---|---|
| A literal of another type under a cached shape | 28 column types, 11 statements and 61 literals, cached against fresh (run once, not kept) | 0 |
| Duplicates, NULLs, retyped and dropped columns that arrive by sync | 8 concurrent changes, 12 queries against a copy without indexes | 0 |
| A synced revocation or trigger; a change of `time_zone` | One test each | 0 |
| Read-ahead over own writes, with errors and cancellation | Under the race detector | 0 |

The faults were in the library's older rules, in forms that a person writes and the generator does not:

| Form | Wrong result | Fix |
|---|---|---|
| `x > (subquery of several rows)` | Matched any row, so **a `DELETE` removed 477 of 600 rows** where MySQL reports 1242 | The comparison is hidden from the rewrite to a join. An equality is kept twice, once hidden, so that it still finds an index. |
| `sql_select_limit` | **Truncated `INSERT ... SELECT` and `CREATE TABLE ... SELECT`**. `mariadb --safe-updates` sets it to 1,000. | The session limits the rows that it sends |
| `sql_safe_updates` | **Ignored** | The executed plan is checked, so triggers, procedures and cached plans are covered |
| `INSERT IGNORE`, `UPDATE IGNORE` | **Stored 4294967295 for -1, and 0 for a large `DECIMAL`**; a long number as text panicked | The nearest value, with a warning |
| `SUM(fee) AS fee ... HAVING fee > 9` | Tested the fee of one row | The parser expands the alias |
| `NOT EXISTS` with a condition on the nullable side of an outer join | Lost the unmatched rows | The rule that hoists such conditions is removed |
| `EXISTS` with `LIMIT 0`, or with `LEFT JOIN ... ON 1 = 0` | True; false | Hidden from the rewrite |
| `INSERT ... SELECT ... ON DUPLICATE KEY UPDATE n = VALUES(n)` | Error 1105 | The parser resolves it |
| A `UNION` of a number and collated text | Lost the collation | The cast takes it |
| `ORDER BY NULLIF(enum, '')` | Sorted by ordinal | Text |
| A syntax error at prepare; any error under a cursor | 1105 | The library offers no hook, so the packet is replaced above TLS |

Checking the plan for `sql_safe_updates` showed that a one-table `DELETE ... WHERE code LIKE 'a%'` used no index, because simple
writes skip the rule that makes the range. They now run it. The first fix for `IGNORE` wrapped `DEFAULT` too, which the library
finds by its type, and stored NULL for a default that reads another column.

Seeds 31000 to 31059 and 52000 to 52089 ran 489,308 statements on the first test, and six differed. Two were `DIV 200`, which took
200 for unsigned, and one was `NULLIF`. Three were MariaDB's: its subquery cache, which is now off, gave `'a'` the result of
`'a ' LIKE 'a'`; its index found a row for `= 1.5`; and its `REPLACE` ignores a NULL replacement if nothing matches.
After the fixes, seeds 83000 to 83099 ran 326,880 statements. One differed, in the row count of a `REPLACE`: one against two.

Still wrong: `HAVING` without grouping filters after a window function instead of before it.

## Options

- **Patch each plan after the analyzer.** The earlier correction of `IN` and `<=>` worked this way. It cannot help where the
  wrong conversion has already gone into an index range or a join order, so it was replaced by one rule that runs first. The
  price is that go-mysql-server then gives up its shortcut for one-table queries.
- **Refuse the forms.** They are too ordinary: a running total, a case-insensitive `DISTINCT`.
- **Return `SUM` of integers as a decimal value everywhere.** The library's suites expect `float64` in many places, so only
  the declared type of a result column changes, and the value only where a float would round it.

## Wrong guess: that MariaDB is always right

With its indexes, MariaDB 10.11 found the integer 2 for `= '1.5'` and `= 2.5e0`, found a `DATETIME(3)` for a bound with four
digits, and returned false instead of NULL for an out-of-range `IN (subquery)`. With materialization on, `-3 NOT IN` a set of
unsigned integers holding NULL was true. Each disagrees with its own full scan. So its queries run on a copy without indexes
and with materialization off, and its writes on tables with only the indexes that constraints need.

## Left out of the generator

| Form | Reason |
|---|---|
| `BIGINT` against text, `DOUBLE` or a NULL bound of `BETWEEN` | The servers differ in which of these they compare as `DOUBLE` |
| `ORDER BY` an `ENUM` from a set operation | Text in MySQL, position in MariaDB |
| A `RANGE` offset on an unsigned key | MariaDB fails below zero |
| Which error a write reports when it breaks several constraints | Undefined; the single-cause codes are in the dump tests |
| A tab in a `NO PAD` `CHAR`, and some `LIKE` patterns on an indexed `PAD SPACE` column | MariaDB sorts the former as if it were padded, and its index range for the latter misses a final tab |
| A nullable key in `GROUP_CONCAT`'s order; a remainder of -0 as a group | MariaDB sorts that NULL as 0, and tells -0 from 0 |
| A NULL third argument of `REPLACE()` | Under a binary collation MariaDB returns the text if it finds no match, and under others NULL |
| The row count of a `DELETE` from several tables at once | Not a dialect difference: meshdb counted combinations of rows; since corrected |
