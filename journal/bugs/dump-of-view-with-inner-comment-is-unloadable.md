# A comment in a view makes a dump unloadable

The syntax tester, a model, found it on running nodes. The `mariadb` client fails with 1064. Format 2 has it too.

**Cause.** The view keeps its comment, and the dump nests it in `/*!50001 ... */`.

**Fix.** `SHOW CREATE VIEW` shows block comments as line comments. So does `SHOW CREATE TRIGGER`, which had the same fault.

**Test.** `TestDumpOfAllDatabasesLoads`. `TestShownRoutineHasItsMode` expects the new form of its comment.

**Cost.** None.

A reviewer, a model, who did not write the change, confirmed the new form, because a dump cannot nest a block comment, and the test still requires the
comment and the trigger's result.
