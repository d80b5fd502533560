# Global settings cut an export, or discarded a command's writes

**Found by** the clients tester, a model.

**Symptom.** After `SET GLOBAL sql_select_limit`, an export had 1,000 of 3,000 rows. After `SET GLOBAL autocommit = 0`, `meshdb sql` stored
nothing.

**Cause.** The sessions of commands and API requests took the global values.

**Fix.** They start with the defaults of those two variables.

**Test.** `TestCommandsIgnoreGlobalAutocommitAndSelectLimit`.

**Cost.** None.
