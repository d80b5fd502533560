# TRIGGER alone read and wrote rows

Found by the access tester, a model. An account with only `TRIGGER` on a table copied `OLD` values out of it, and overwrote `NEW` values.

**Cause.** The check of a new trigger covered its statements, in which the fields are already variables.

**Fix.** Reading `NEW` or `OLD` needs `SELECT` on the table, and assigning `NEW` needs `UPDATE`, when the trigger is created.

**Test.** Four cases of `TestStatementsNeedExactlyTheirPrivileges`. Two older cases assigned `NEW` without `UPDATE`, and now have it.

**Cost.** Existing triggers are not checked again.

A reviewer, a model, who did not write the change, confirmed the two changed cases, because MariaDB also refuses a definer without `UPDATE` to assign
`NEW`, and one without `SELECT` to read it.
