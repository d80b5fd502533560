# A BLOB parameter was text to functions

**Found by** the second clients tester, a model.

**Symptom.** `SUBSTRING(?, 2)` counted characters, and stored other bytes than MySQL.

**Cause.** [As for dates.](bug-date-parameter-compared-as-text.md)

**Fix.** It is binary, unless it is a column's whole new value.

**Test.** `TestParametersKeepTheirTypes`.

**Cost.** As for dates.
