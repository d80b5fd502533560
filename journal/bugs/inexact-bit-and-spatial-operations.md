# Bit operators on binary strings, and some spatial measurements, were wrong

**Found by** the workflows tester, a model.

**Symptom.** `given & due` of `BINARY` columns was 0. `ST_Distance` measured to a line's nearest vertex, and `ST_Length` in SRID 4326 returned degrees.

**Cause.** MySQL 8's bytewise operators and those measurements were never implemented.

**Fix.** They are refused with 1235. A stored `CHECK` or generated column with such a bit operator keeps its results, and a dump can declare it.

**Test.** `TestInexactOperationsAreRefused`.

**Cost.** Those refusals, also of MariaDB's numeric reading of two binary strings.
