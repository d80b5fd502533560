# `CREATE TABLE ... SELECT` copied another column's default

Found by the clients tester, a model. Later inserts stored the wrong value, or failed. Format 2's release was right, so an earlier fix caused it.

**Cause.** The library looks a default up by the column's position, in a table from which the planner had removed the unread columns.

**Fix.** Each default comes from the column's origin in the query as written. One that reads a column which is not selected under its own name is omitted, as is that of a `UNION`, which the first version copied.

**Test.** `TestCreateTableSelectCopiesTheDefaultOfEachSelectedColumn`.

**Cost.** Not measured.
