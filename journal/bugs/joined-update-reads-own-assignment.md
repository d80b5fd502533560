# An UPDATE of the second table of a join reads its own earlier assignment (open)

Found from a lead of a tester, a model, and confirmed against MySQL and MariaDB.

**Cause.** `updateExecution.Next` shows each assignment the earlier ones to its own table. MySQL did so only for the first table of an outer join, and MariaDB for none.

**Open.** No fix was tried.

**Test.** `joined_update_reads_own_assignment.py`, expected to fail.
