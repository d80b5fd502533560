# `ROW_COUNT()` after `TRUNCATE` was the number of deleted rows

The SQL tester, a model, saw it on a running node. MySQL gives 0.

**Cause.** `ROW_COUNT()` follows the OK packet, in which `Truncate` reported that number.

**Fix.** It reports 0.

**Cost.** None.

**Test.** `TestTruncateReportsNoAffectedRows`.
