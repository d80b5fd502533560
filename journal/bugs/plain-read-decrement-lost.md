# Two applications that read 10 and wrote 9 counted once

**Found by** a reviewer of the manual's exceptions, a model.

**Symptom.** The equal constants merged with no conflict.

**Cause.** Only a locking read or a variable made a constant count as computed.

**Fix.** A session remembers the rows and numeric columns that its queries have read, and marks a later change of such a cell as computed.
Keys, foreign keys and `BOOLEAN` columns are exempt, as are text and dates, where equal values mean the same intent. A read on another
connection stays invisible: only making every pair of equal numbers a conflict would cover it.

**Test.** `TestEqualWritesConflictOnlyIfComputedFromTheCell`, in which one expectation held the fault and was reversed;
`TestReadOfManyRowsCountsForEveryRow`.

**Cost.** Two users who read a number and correct it to the same value now get a conflict. A query hashes the keys of up to 4,096 rows for
each connection; not measured.
