# A key update lost the values of dropped columns

The merge tester, a model, found it on running nodes. After `DROP COLUMN` and a primary key update, undoing the drop showed NULL.

**Cause.** The update removed the versions at the old key, and wrote only live columns at the new one.

**Fix.** It writes them at the new key as pending versions under an origin that the drop covers, as a restore does. A branch merge delivers them too.

**Test.** `internal/testing/sim/testdata/kept_conflicts`.

**Cost.** It is part of semantics version 3. A key update grows by the dropped values. Speed was not measured.
