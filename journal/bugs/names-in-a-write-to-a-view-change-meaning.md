# Names changed their meaning in a write to a view

The privileges tester, a model, updated `archive.patients` beside the view `main.patients`, which overwrote every row of the view's table. With equal names, `SELECT` on a view
sufficed to update it. A `WITH`, or the aliases `mesh_view_table_1` and `new`, replaced a table inside the view's definition. A name with U+0130 needed no privilege.

**Cause.** The rewrite and the privilege check matched names without their database, and by case folding where the plan builder lowercases. A name that matched nothing required nothing.
The view's syntax was copied into the statement's scope.

**Fix.** Names are compared with their database. A check that grants uses the strictest comparison, and one that requires uses the widest. A `DELETE` without a matching target needs the privilege
on every table. Merged tables get random aliases, which the check option also uses for its row. The row writer refuses a table on which the check has found no privilege to write.

**Rejected.** Refusing the letters on which the two comparisons differ would refuse Turkish and Greek names.

**Cost.** Two tables of one name in a write that names a view, and a `WITH` with the name of a table of the written view, fail with error 1235.

**Tests.** `TestRandomStatementsStayWithinGrants`, which failed at its first seed, and `name_resolution_test.go` in internal/sql/engine.
