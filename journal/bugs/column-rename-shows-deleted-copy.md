# Renaming a column showed the copy of a deleted row

The merge tester, a model, found it on running nodes. It was in an unreleased fix. A later `RENAME COLUMN` or `DROP COLUMN` of the new table showed
the hidden copy and closed its conflict.

**Cause.** The two tables were compared by their current column names.

**Fix.** The comparison uses every name that a column of the new table has had, dropped columns included.

**Test.** `internal/testing/sim/testdata/copy_migrations`.

**Cost.** It is part of semantics version 3.
