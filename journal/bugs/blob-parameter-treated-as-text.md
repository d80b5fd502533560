# A BLOB parameter was text to functions

**Found by** the second clients tester, a model.

**Symptom.** `SUBSTRING(?, 2)` counted characters, and stored other bytes than MySQL.

**Cause.** [As for dates.](date-parameter-compared-as-text.md)

**Fix.** It is binary, unless it is a column's whole new value.

**Test.** `TestParametersKeepTheirTypes`.

**Cost.** As for dates.

**Check by a new tester, a model.** A BLOB parameter stopped matching a case-insensitive column, and `12` was stored in an INT as 12594. A
parameter is now binary only if it has a byte outside ASCII and is not compared with a column. Such a parameter is still an array of bytes
to `JSON_OBJECT`.
