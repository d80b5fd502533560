# A YEAR column refuses a JSON number

Found from a lead of a tester, a model, and confirmed against MySQL and MariaDB.

**Cause.** Not established. `ConvertAssigned` seems to leave the JSON value to the column's type, which refuses it.

**Fix.** The value is rounded to an integer first.

**Test.** `TestYearAcceptsJSONNumber`.
