# Results that differed from MySQL 8.4

**Found by** the workflows and clients testers, both models, as leads, and by a model that ran the manual's differences on MySQL 8.4.

| Symptom | Cause | Fix |
|---|---|---|
| `fee - ?` with the text `'0.1'` gave 0.19999999999999998, and changed digits beyond 15 | A parameter became a string literal | A plain number's text is a number as an operand of arithmetic |
| `CAST` truncated a fraction of a second, and an assignment rounded it | As in MariaDB | A statement rounds; MariaDB is now compared under `TIME_ROUND_FRACTIONAL` |
| `2.5e0` was stored as 3 | The library rounds half away from zero | A statement rounds half to even |
| `information_schema` lacked the precision of `TIME(3)` and `FLOAT(7,2)`, and generation expressions; it gave triggers the reader's collation | The library's rows | They are corrected |
| `'3'` was refused for a `SET` | The library reads only labels | Digits that are no label are bits |
| `FOR UPDATE OF` failed after `USING` | The library's scope loses the tables | The names of `FROM` are not shown to it |
| `CREATE TABLE ... LIKE` failed with a prefix index, and `CREATE VIEW` with a condition on a `FULLTEXT` column | The analyzer misread those indexes | It does not see them |

**Test.** `mysql_results_test.go` in internal/sql/engine.

**Cost.** A `CHECK` or generated column keeps the earlier rounding, because its results are replicated, and so does a default.
An import at first rounded a default that `INSERT` truncated, as a tester, a model, found (`TestImportAndInsertComputeOneDefault`).

**Undone.** `GREATEST` and `LEAST` of a number and a text compared as text, as in MySQL. `GREATEST(n, ?)` with 10 and the text `'3'` then gave 3, where MySQL, MariaDB and format 4 give 10, since MySQL types a
parameter by its neighbours. Nine statements of the comparison with MariaDB differed too. The numeric result stays, and so does that of `FIND_IN_SET`, where MySQL's depends on the list's length in bytes.

A comparison saw all digits of a quotient, so that `a / b > 0.3333` found 1 / 3. A tester, a model, then showed that `a / b = 2 / 3` was false and `a / b < 2 / 3` deleted the row: a folded constant, a subquery
and a function still had four digits. Carrying nine through all of them would also make `1 / 3 * 3 = 1` false, as it is in MySQL. Both sides are rounded again (`TestEqualQuotientsAreEqual`).

**Not fixed.** The script is in `test/knownbugs/testdata/open/sql_results`.

- MySQL 8.4 compares a `TIME` with a text as text, unless they are a column and a constant: `TIME(t) > '9:30'` is false for 10:00, where `t > '9:30'` is true. MariaDB and format 4 give true for both.
  Following MySQL would drop rows from queries that are right today, as following it for `GREATEST` did.
- `MATCH` is not sorted in boolean mode, for which MySQL's manual promises no order either, nor in a join whose select list hides the column. `CHARSET(GROUP_CONCAT(x'ff'))` names `utf8mb4`; the bytes are right.
- A last CSV row "Total" is imported as a row. No rule can refuse it: the export of a table that has such a row is the same file, and must load.
