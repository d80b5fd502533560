# Running triggers and procedures ourselves

## Problem

Three forms were known to fail: `NEW` in a trigger's `ON DUPLICATE KEY UPDATE`, `SET` of a system variable in a procedure, and `SET int_variable = 2.6`.
The plan was to refuse each by name. Reading go-mysql-server's two executors, one for triggers and one for procedures, showed that related
forms gave wrong values without an error. Of 28 ordinary trigger bodies that were then compared with MariaDB, 12 differed. The generators write no routines, so none had shown.

| Form | Result | Seen by |
|---|---|---|
| `IF ... THEN SET NEW.a = 0; SET NEW.b = ...; END IF` | **The first assignment was lost, and the row stored** | Comparison |
| An `INSERT` beside a `SET` in an `IF`; `NEW` in a loop, an aggregate query or a `UNION`; a variable in a subquery | Panics, internal errors, or another column's value | Comparison |
| A handler in a trigger | Ignored | Comparison |
| `RENAME TABLE` | **Its triggers stopped firing** | Comparison |
| An upsert or `REPLACE` | Only the `INSERT` triggers fired | Reading |
| A handler with `BEGIN ROLLBACK; ... END` | **None of its statements ran** | Reading |
| `SELECT ... INTO` in a loop | **Assigned only the first time** | Reading |
| `DECLARE v INT` | 0 instead of NULL | Reading |
| Parameters | Shared by name among all calls of a session | Reading |
| Two result sets | Only the last was sent | Reading |

## Options

| Option | Verdict |
|---|---|
| Refuse the forms | They are most of the language. |
| Rewrite the syntax so that the executors get it right | The earlier approach, 158 lines for variables alone. It cannot reach control flow or handlers. |
| **One interpreter for both** | Chosen. The library sees an empty body, and each statement or expression of the real one is a statement of its own, with the same planner as any other. |

`NEW` and `OLD` are then variables, and no longer columns that every operator must find in front of its row. The backend fires triggers as it writes, so an
upsert, `REPLACE` and `DELETE ... JOIN` get the right ones. A statement on a table with triggers can now use the plan cache.

The protocol library can send only one result set for a statement, so a second is refused. A trigger is stored as its text, so renaming its table is refused too.

## Cost

The library planned a body once for a statement. The first row now gets a plan with the variables as constants, which can use any index. Later rows share a plan that
reads them when it runs, unless it has a join or keeps state.

CPU seconds for an `INSERT ... SELECT` of 50,000 rows, as medians of three runs on a busy machine. The ratios of the first version are from earlier single runs.

| Body | Format 1's build | Now | First version, against format 1 |
|---|---|---|---|
| `SET NEW.n = NEW.n + 1` | 0.53 | 0.41 | 1.2 times |
| `IF ... THEN SIGNAL` | 0.67 | 0.45 | 1.7 times |
| `INSERT` into a log | 2.26 | 1.47 | 1.0 times |
| `UPDATE` by key | 2.24 | 1.68 | 1.4 times |
| `INSERT` of a user variable | 2.15 | 2.34 | 3.3 times |
| `SET @total = ...` | 0.88 | 0.54 | Not measured |

Three changes closed the gap (`BenchmarkTrigger`):

- A plan fixes a user variable's type, and in a condition its value, so the first version planned for each row. The plan now records both, and is shared while they hold.
- Each write of a trigger took a savepoint, after which the next write copied a path of the transaction's B-tree: a sixth of the triggers' time. Only `IGNORE` needs one.
- An expression or `SET` without a table is evaluated without iterators. The first attempt was 9 times slower, because the library's `IsDualTable` creates a session.
