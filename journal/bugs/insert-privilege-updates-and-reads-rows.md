# INSERT alone updated and read rows

Found by the access tester, a model. An account with only `INSERT` overwrote a dose through `ON DUPLICATE KEY UPDATE`, and read a value from
an error message.

**Cause.** go-mysql-server checks one privilege, that of the statement's verb. Reading its parser showed a wider hole: it skips the check of
any name that equals a common table expression's, so `WITH main AS (SELECT 1) SELECT * FROM main.t` needed no `SELECT`.

**Fix.** Package `sqlengine/access` now checks every table of a statement before it is bound. It walks the syntax tree rather than the bound
plan, because the body of a trigger must be checked when its tables need not exist. The test's statements also ran on MariaDB. It differs in
three ways: it needs `SELECT` for every upsert and none for a column of `USING`, and it checks routines when they run, as their definer.

**Test.** `TestStatementsNeedExactlyTheirPrivileges`, `TestQueriesGiveNoAccessToTheirNamesakes`.

**Cost.** One more walk of the syntax tree for each statement of an account without all privileges, and one more parse of each view that it
reads; not measured.
