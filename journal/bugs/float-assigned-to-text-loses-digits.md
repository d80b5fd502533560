# A `FLOAT` assigned to text lost digits

Found by the clients tester, a model. A `FLOAT(7,2)` of 12345.67 became `12345.7` in a `VARCHAR`.

**Cause.** The assignment used the six digits that a string function reads.

**Fix.** It stores the shortest text that identifies the number. MariaDB stores as many digits of its `DOUBLE` as fit, such as `12345.669921875`.

**Test.** `TestFloatAssignedToTextKeepsItsDigits`.

**Cost.** An existing check or generated column with such an expression can change its result at the upgrade, alike on every node.
