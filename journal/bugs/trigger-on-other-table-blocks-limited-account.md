# A trigger on another table blocked an account

Found by the access tester, a model. `DELETE FROM staging` and `DROP TABLE staging` failed with error 1142 for `patients`, which had a
trigger.

**Cause.** go-mysql-server binds every trigger of the database with the caller's privileges.

**Fix.** The database lists only the triggers that the account can see, and binding a stored trigger needs no privilege. `DROP TRIGGER`
needs `TRIGGER` on the trigger's table, not on a table of the trigger's name.

**Test.** `TestStatementsNeedExactlyTheirPrivileges`, `TestDefinitionsAreListedByPrivilege`.

**Cost.** None.
