# `SHOW COLUMNS` omitted `ON UPDATE`

Found by the clients tester, a model. TypeORM saw a schema change at each start.

**Cause.** The library prints only what the table declares as `Extra`.

**Fix.** The table declares it. The tester's other differences were not tried: the precision of `TIME(3)`, the scale of `FLOAT(7,2)`, and a time in a `DATE`'s default.

**Test.** `TestColumnsTableShowsOnUpdate`.

**Cost.** None expected; not measured.
