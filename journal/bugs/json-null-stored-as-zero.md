# A JSON `null` was stored as 0

Found by the clients tester, a model. `UPDATE t SET n = d->'$.n'` stored 0 without a warning, where MySQL fails.

**Cause.** go-mysql-server converts a JSON `null` to the number 0.

**Fix.** The assignment raises warning 1292, which fails a strict write.

**Test.** `TestStrictWriteRefusesJSONNullAsNumber` in `internal/sql/engine`.

**Cost.** MySQL's error number is 3156. Under `IGNORE`, every numeric type stores 0.
