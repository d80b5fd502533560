# A year below 1000 was written without padding

**Found by** the clients tester, a model.

**Symptom.** `0024-05-06` was read as `24-05-06`, closed a prepared query's connection, and made dumps unloadable.

**Cause.** The library's formatter does not pad the year.

**Fix.** Results and conversions to text share one function that does.

**Test.** `TestEarlyAndZeroDatesReachTheDriver`.

**Cost.** None.
