# A migration makes a table follow another foreign key

**Found by** the scopes tester, a model, and a reviewer. After a copy of a parent, a dropped owner column, a `full_only` parent, a key to a `UNIQUE` column or two concurrent `ADD FOREIGN KEY`, laptops got other clinics' rows.

**Cause.** The owner key was chosen from the keys that could be followed at that moment, so the next one took over.

**Fix.** Every key that has ever led to the root is a candidate, grouped by its referring columns, and a new table inherits those of the table whose name it took. Only the first candidate can own rows. An added key records the keys that its author saw, so two concurrent ones tie.

**Failed attempt.** Withholding every table that ever had two keys evicts a table when a migration adds its second one.

**Cost.** A table with a tied key to a `UNIQUE` column, or to a `shared` or `full_only` table that leads to the root, is `full_only` until an administrator names its owner key.

**Second fix.** Concurrency was recorded only among one table's keys, so a key whose parent got its own key to the root concurrently ranked by clock. An added key now also lists the latest added keys of other tables, usually one,
which gives the causal order of all. Two candidates tie if the additions that connected them are concurrent. Keys of formats 1 to 4 still rank by clock.

**Regression.** A tester of that fix, a model, found a table `full_only` after two nodes had added the same key to its parent under different names, and one of them a second key to the table.
An author who has seen a key of the same columns and parent now counts as having seen the other (`equal_parent_keys_withhold_child_table.py`).

**Test.** `TestMigrationNeverSelectsAnotherOwnerKey`, `TestRandomMigrationsNeverFollowSecondForeignKey`, `TestConcurrentForeignKeysWithholdTable`, `TestKeyOfParentTiesOnlyWithConcurrentKeyOfChild`,
`concurrent_key_of_parent_selects_owner_by_clock.py`.
