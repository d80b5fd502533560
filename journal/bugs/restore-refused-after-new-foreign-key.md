# `restore` was refused after a migration had added a foreign key

The migrations tester, a model, noted it. A migration added a `NOT NULL` column, filled it and made it a foreign key. A patient who was deleted before could no longer be restored on any node.

**Cause.** Her cell shows 0, and `restore` refuses a row whose parent it cannot find.

**Fix.** Nobody chose that parent, so the row returns with a `foreign_key` conflict.

**Cost.** None was measured.

**Test.** `TestRestoreOfARowThatIsOlderThanItsForeignKeyOpensAConflict`.
