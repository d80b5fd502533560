# A `mesh_` call discarded rows of temporary tables

The clients tester, a model, saved rows in a temporary table under `autocommit = 0` and called `mesh_revert`. The call rolled them back, because its test for changes covered only stored tables.

It now fails with error 1179 for those too. `TestBuiltInProcedureKeepsUncommittedTemporaryRows` in internal/sql/engine shows it. Such a script must `COMMIT` first.
