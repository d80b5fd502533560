# An import refused the node's own export of a `DOUBLE(M,D)`

The SQL tester, a model, found it on a running node. A `DOUBLE(30,25)` near 4e-10 did not "fit exactly".

**Cause.** MySQL's rounding to `D` digits, which `roundFloat` follows, is not idempotent from about 16 digits. Storing the exported text would change the value.

**Fix.** `findFloatInput` inserts an adjacent `DOUBLE` that the column rounds to exactly the file's number, and still refuses the number if there is none.
An idempotent `roundFloat` would differ from MySQL and change the results of earlier retypes.

**Cost.** None known.

**Test.** `TestExportedScaledDoubleKeepsItsValue`.
