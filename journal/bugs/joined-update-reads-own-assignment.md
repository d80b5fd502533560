# An UPDATE of the second table of a join reads its own earlier assignment

Found from a lead of a tester, a model, and confirmed against MySQL and MariaDB.

**Cause.** `updateExecution.Next` shows each assignment the earlier ones to its own table. MySQL did so only for the first table of an outer join, and MariaDB for none.

**Fix.** An assignment sees only those to the first table. MySQL 8.4 showed two more cases in which it sees none: a self-join, and an assigned primary key. It also sees none when it turns `WHERE id IN (SELECT ...)` into a join, against its own manual, which meshdb follows there.

**Test.** `TestAssignmentReadsSameValuesAsMySQL`.
