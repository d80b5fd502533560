# A joined `UPDATE` read another table's new value

Found by the clients tester, a model. `SET d.quantity = 0, s.quantity = s.quantity + d.quantity` added 0. MySQL 8.4 and MariaDB add the old quantity.

**Cause.** An assignment saw all earlier ones, except those to another alias of its table.

**Fix.** It sees only those to its own alias and to the first table of the join, which MySQL updates at once. MySQL guarantees no order here.
The first version hid that table's too; the SQL tester, a model, showed that a counter's number was then given out twice.

**Test.** `TestJoinedUpdateReadsTheOldValuesOfLaterTables` and `TestJoinedUpdateReadsTheNewValuesOfTheFirstTable`.

**Cost.** A row is copied for each assignment of an update with several targets; not measured.
