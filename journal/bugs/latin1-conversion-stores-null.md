# A conversion to `latin1` gave NULL or invalid text

Found by the clients tester, a model. `CAST(bytes AS CHAR CHARACTER SET latin1)` was NULL for a value outside ASCII, and `CONVERT(text USING latin1)` was invalid UTF-8.

**Cause.** Every text value is UTF-8, but go-mysql-server's `CONVERT` returns the target's bytes as text. A binary operand was first validated as UTF-8.

**Fix.** `characterSetConversion` decodes a binary operand in the target character set, and replaces the characters of a text that the target lacks.

**Test.** `TestConversionsApplyCharacterSet` in `internal/sql/engine`.

**Cost.** Existing checks and generated columns compute the corrected result.
