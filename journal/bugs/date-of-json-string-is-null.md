# `DATE()` of a JSON string was NULL

Found by the clients tester, a model. `WHERE DATE(d->'$.taken') = '2024-03-05'` missed its rows.

**Cause.** The date was parsed from the JSON text, with its quotes.

**Fix.** Functions, casts and assignments read the string itself. A first version also did so in comparisons, where MySQL does not; they keep the quotes.

**Test.** `TestJSONStringConvertsToDateAndTime` in `internal/sql/engine`.

**Cost.** Existing checks and generated columns compute the corrected result.
