# `IGNORE` and `LOAD DATA` stored zero for readable dates and numbers

**Found by** the statements tester, a model.

**Symptom.** `2024/01/02 09:05:00`, a date before `\r` and `1.5 mg` were stored as zero, also over a stored value by `UPDATE IGNORE`. A strict write refused those dates.

**Cause.** Assignments used the library's parser, which is stricter than that of `CAST`, and whose `IGNORE` stores zero after any error.

**Fix.** `ConvertAssigned` reads a text that the column refuses as `CAST` does, if that consumes all of it. Under `IGNORE`, `nearestValue` takes the leading number, date or `TIME`. A `TIME`, date or label that is assigned to a JSON column is its text, so it is refused instead of stored as a number. Generated columns and defaults keep the earlier rules (`ConvertStoredResult`), because their indexes hold those results.

**Rejected.** Accepting a leading value everywhere with a strict warning: the assignment of a routine's variable checks no warning, and would have kept half of a text.

**Test.** `TestAssignmentsReadTextAsCastDoes`, `TestRandomAssignmentsMatchMariaDB`.

**Cost.** None.
