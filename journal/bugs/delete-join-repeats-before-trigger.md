# A joined DELETE fired triggers for rows that it did not delete

**Found by** the SQL tester, a model.

**Symptom.** A BEFORE DELETE trigger ran once for each match of a row, and for the NULLs of an outer join.

**Cause.** The editor fired the trigger before it looked for the row.

**Fix.** It looks first. The affected count of every joined DELETE is that of the deleted rows.

**Test.** `TestJoinedDeleteFiresTriggersOncePerRow`.

**Cost.** One more lookup for each deleted row of a table with triggers; not measured.
