# In `UPDATE IGNORE`, a later assignment reads the NULL that a `NOT NULL` column stores as 0

Found from a lead of the clients tester, a model, by comparing `UPDATE IGNORE t SET a = NULL, b = a + 4` with MySQL.

**Cause.** `completeRow` replaces the NULL after all assignments.

**Fix.** The zero replaces NULL after each assignment, also outside strict mode. With a trigger, which can replace the NULL itself, it still does so after the trigger.

**Test.** `TestAssignmentReadsSameValuesAsMySQL`.
