# A joined UPDATE stamped the wrong table

**Found by** the SQL tester, a model.

**Symptom.** `ON UPDATE CURRENT_TIMESTAMP` was set in a table that was only read, and not in the changed one. `SET v.status = DEFAULT` took
the other table's default.

**Cause.** The library's builder derives those assignments by column name over the whole join.

**Fix.** An UPDATE's tables show the library no generated or `ON UPDATE` columns. The session sets them for each changed table, and a
planner rule binds each `DEFAULT` again.

**Test.** `TestJoinedUpdateDerivesValuesForEachTable`.

**Cost.** Not measured; it adds no work for each row.
