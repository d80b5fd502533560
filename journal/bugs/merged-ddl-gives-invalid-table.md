# Merged DDL gave an invalid table

The merge tester, a model, found it on running nodes. Concurrent changes left a table with two `AUTO_INCREMENT` columns, or with no column, and no
conflict. Its definition could not be loaded.

**Cause.** These rules were checked only when a statement was planned.

**Fix.** Replay checks them: the second change does not apply, and is a conflict. `SET NULL` on a `NOT NULL` column is a conflict too, and blocks no
other change of the table.

**Test.** `internal/testing/sim/testdata/concurrent_definitions`.

**Cost.** It is part of semantics version 3. Speed was not measured.
