# A date parameter was compared as text

**Found by** the second clients tester, a model.

**Symptom.** `COALESCE(last_day, '9999-12-31') < ?` deleted a prescription on its last valid day.

**Cause.** Every parameter of a quoted type became a string literal.

**Fix.** A date or time parameter keeps its type, unless it is assigned to or compared with a column, which gives the text its type.

Compared with a number or text column it keeps its type too, as a later lead showed on MySQL 8.4 (`TestDateParameterIsComparedAsDateWithAnyColumn`).

**Test.** `TestParametersKeepTheirTypes`.

**Cost.** A statement with such a parameter is planned at each execution; not measured.

**Check by a new tester, a model.** A TIME parameter had gained six fractional digits. It now has those of its value
(`TestBinaryAndTimeValuesConvertLikeText`).
