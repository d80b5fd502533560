# An UPDATE with a RIGHT JOIN reads a value that it has just written

The clients tester, a model, found it on running nodes. `UPDATE credits c RIGHT JOIN invoices i ON ... SET c.amount = 0, i.paid = c.amount` stored 0 in `paid`.

**Cause.** An assignment sees the new values of the first table of the join. That was taken to be the first one named, but a `RIGHT JOIN` starts with its right side.

**Fix.** `findRightTableName` reads that table from the syntax tree. It has no known cost.

**Failed attempt.** Counting the tables with a lower ID in the plan gave a wrong index beside a derived table.

**Test.** `TestRightJoinUpdateStartsWithItsRightTable`.
