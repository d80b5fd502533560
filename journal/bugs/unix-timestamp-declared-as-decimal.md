# `UNIX_TIMESTAMP` was a `DECIMAL`

Found by the clients tester, a model. mysql2 and PHP returned a string. The result also had six decimals for `CURRENT_TIMESTAMP`, for `COALESCE` of a `DATETIME` and a `TIMESTAMP`, and for a column that an upsert's `SELECT` omits.

**Cause.** The library declares a `DECIMAL` for any date. The precision was taken once, from a provisional type, and the library declares six digits for `NOW(n)`.

**Fix.** The result is a `BIGINT` unless the date has a fraction, and follows the argument's final type. `CURRENT_TIMESTAMP + 0` loses its six zeros too.

**Test.** `TestUnixTimestampOfWholeSecondsIsAnInteger`.

**Cost.** None.
