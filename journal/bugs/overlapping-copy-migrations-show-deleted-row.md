# Overlapping copy migrations showed a deleted row

The merge tester, a model, found it on running nodes. One node created the new table between the other's copy and its drop. A copy that a branch merge
delivered was shown too.

**Cause.** A run began at the latest creation by any node, and only an insert by SQL strictly between the two clocks counted.

**Fix.** At first, only a merge's insert was fixed. Hiding the copies of overlapping runs was undone, because it also [hid every row](repeated-move-migration-hides-all-rows.md) of
a migration that empties the old table, which is worse. Now [marks on copies and deletions](sync-before-drop-returns-deleted-row.md) tell the two apart in every order.

**Test.** `internal/testing/sim/testdata/copy_migrations`; `TestCopyMigrationOrders`.

**Cost.** It is part of semantics version 3. A run that never drops the old table extends the later runs back to its own start.
A merge does not say which of its inserts came after the branch's migration, so one under a deleted key is hidden in a conflict too.

A reviewer, a model, who did not write the change, confirmed the scenario's consecutive runs and the reference model's wider run, because the scenario's
expected output is unchanged, the model's rule is the product's, and the script still demands the hidden row.
The bug was wider than that script: of the 20 orders of two nodes' `CREATE`, copy and `DROP`, 15 showed the row on running nodes. Twelve of those hid it before the fix
for migrations that empty the old table.
