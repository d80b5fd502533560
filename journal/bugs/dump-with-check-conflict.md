# A dump with an open `check` conflict could not be loaded

**Found by** the clients tester, a model.

**Symptom.** The load stopped with error 3819 or 1048.

**Cause.** Only duplicates and missing parents became conflicts in a load.

**Fix.** Under all three settings of a dump, a plain INSERT that breaks a CHECK or NOT NULL opens a conflict too. `unique_checks = 0` alone
is too common in other loaders to mean that.

**Test.** `TestDumpLoadsRowsThatBreakAConstraint`.

**Cost.** Another script with the same three settings gets conflicts instead of errors.

**Check by a new tester, a model.** Under those settings an omitted NOT NULL column got NULL instead of its implicit default. Only the
columns that the INSERT names now accept NULL.
