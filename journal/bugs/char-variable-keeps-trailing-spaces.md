# A `CHAR` parameter or variable kept trailing spaces

**Found by** the statements tester, a model.

**Symptom.** A function returned `a  ` for a `CHAR(5)` parameter, where MySQL returns `a`.

**Cause.** Only a column's encoding removed them.

**Fix.** The assignment of a variable removes them.

**Test.** `TestCharVariableHasNoTrailingSpaces`.

**Cost.** None.
