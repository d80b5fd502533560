# An inserted value that names an earlier column fails with error 1054

Found from a lead of the clients tester, a model, by comparing `INSERT INTO t VALUES (7, 3, a * 2)` with MySQL.

**Cause.** The table's columns are not in the scope of `VALUES`.

**Fix.** The earlier value is recorded when it is evaluated, and read in the column's type. Copying its expression would have called `UUID()` twice.

**Test.** `TestAssignmentReadsSameValuesAsMySQL`.
