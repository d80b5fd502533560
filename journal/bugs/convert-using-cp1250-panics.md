# `CONVERT ... USING cp1250` failed with an internal error

Found by the clients tester, a model. The statement dereferenced nil, and was undone.

**Cause.** go-mysql-server has the name of that character set, but no encoder.

**Fix.** The conversion fails with error 1235.

**Test.** `TestConversionRefusesCharacterSetWithoutEncoder` in `internal/sql/engine`.

**Cost.** None.
