# A binary string assigned to a number was read as big-endian

**Found by** a tester of the fix, a model.

**Symptom.** Copying the VARBINARY `12` to an INT stored 12594.

**Cause.** The library converts bytes as it does a hexadecimal literal.

**Fix.** A binary value is converted through its text. A LONGBLOB has the type of such a literal, so the expression decides: only a literal is a number, also in `INSERT ... SELECT` and for a routine's variable.

**Test.** `TestBinaryAndTimeValuesConvertLikeText`, `TestOnlyAHexadecimalLiteralIsAssignedAsANumber`.

**Cost.** None.
