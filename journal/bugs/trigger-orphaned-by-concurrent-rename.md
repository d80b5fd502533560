# A concurrent rename left a trigger without its table

The merge tester, a model, found it on running nodes. The trigger never fired, and `SHOW TRIGGERS` and every `DROP TABLE` failed on all nodes.

**Cause.** The catalog kept a trigger as text, and only the local statement checked for triggers.

**Fix.** Replay reads the names of the table and of the `NEW` and `OLD` columns from the text. A trigger without its table is inactive and in a
conflict. One that lacks a column stays active, so that writes fail instead of skipping it, and is in a conflict too. `DROP TRIGGER` works on both.

**Test.** `internal/testing/sim/testdata/concurrent_definitions`.

**Cost.** It is part of semantics version 3. Speed was not measured.
