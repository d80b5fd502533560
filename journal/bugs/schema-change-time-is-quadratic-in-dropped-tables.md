# Schema changes were quadratic in the dropped tables

The clients tester, a model, found it on running nodes, in an unreleased fix. After 1,000 drops, a `CREATE TABLE` took 190 ms of CPU time instead of 14 ms.

**Cause.** Each schema change looked for the copies of every dropped table, and sorted all tables for each.

**Fix.** It examines only the live tables that hold marked copies. The same statement takes 11 ms.

**Test.** `TestSchemaChangeAllocatesLinearlyInDroppedTables` in `internal/storage/store`.

**Cost.** None known.
