# A respelling hid the value of an added column

The history tester, a model, found it on running nodes, in an unreleased fix. Two nodes changed the spelling of a key, and one set an added column.
The column showed NULL, with a conflict.

**Cause.** Each direct presence version counted as an insert, which implies the default of a column that it lacks.

**Fix.** The presence of a respelling has the flag `IsComputed`, and implies nothing. A repeat clears the flag, because it marks a pending presence as
an acceptance.

**Test.** `internal/testing/sim/testdata/suppression_limits`.

**Cost.** Respellings of format 2 lack the flag, and still count as inserts.
