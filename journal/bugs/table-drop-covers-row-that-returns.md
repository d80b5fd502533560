# A table's drop covered a hidden row that a concurrent revert returned

The intent oracle found it (`-survey keys`, seed 12040073). A row was in a `delete` conflict when its table was dropped, so a `schema` conflict held it. A concurrent revert undid the deletion. That closed the conflict, although
the drop's author had never seen the row in the table.

**Cause.** The drop covered the row's versions, and only the deletion made them a conflict. The drop of a column already wrote such values again.

**Fix.** The drop of a table does too.

**Test.** That seed in `TestKeyIntentHistories`.
