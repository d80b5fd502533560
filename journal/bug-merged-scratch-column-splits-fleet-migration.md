# A merged scratch column splits a later migration (open)

The core tester, a model, found it on running nodes. One `ADD COLUMN` on two nodes gives two columns and a `schema` conflict. Format 2 has it too.

**Cause.** A column's ID counts the earlier holders of its name, and an offline node lacks the merge's.

**Fix.** None was tried.

**Test.** `merged_scratch_column_splits_fleet_migration.py`, expected to fail.
