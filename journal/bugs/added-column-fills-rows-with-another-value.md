# An added column filled existing rows with another value than its default

**Found by** a model that compared defaults with MySQL 8.4.

**Symptom.** `ADD c BIGINT DEFAULT (DATE '2020-01-01')` gave existing rows 1577836800 and new ones 20200101. `DECIMAL(10, 6) DEFAULT (1 / 3)` gave 0.333300 and 0.333333.

**Cause.** The fill evaluated the library's plan of the default, without the conversions that an `INSERT` adds.

**Fix.** It aligns the plan first. Rows that were filled earlier keep their value.

**Test.** `TestAddedColumnFillsRowsLikeAnInsert`.
