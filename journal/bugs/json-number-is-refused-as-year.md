# A YEAR column refuses a JSON number (open)

Found from a lead of a tester, a model, and confirmed against MySQL and MariaDB.

**Cause.** Not established. `ConvertAssigned` seems to leave the JSON value to the column's type, which refuses it.

**Open.** No fix was tried.

**Test.** `json_number_is_refused_as_year.py`, expected to fail.
