# PHP read a FLOAT as an integer

**Found by** the clients tester, a model.

**Symptom.** 37.6 was 38 through a prepared statement.

**Cause.** A float without a scale was declared with scale 0, to which that driver rounds.

**Fix.** It is declared with 31, the protocol's value for none.

**Test.** `TestFloatWithoutScaleDeclaresNone`.

**Cost.** None.
