# An ENUM's error value could not be loaded again

**Found by** the second clients tester, a model.

**Symptom.** After one `INSERT IGNORE` of an unknown label, the dump and the CSV export failed to load.

**Cause.** Both write it as empty text, which only IGNORE accepted.

**Fix.** An import, and an INSERT outside strict mode, read empty text as that value.

**Test.** `TestLoadKeepsZeroKeysYearsAndEnumErrors`, `TestDumpLoadsRowsThatBreakAConstraint`.

**Cost.** An import no longer refuses `""` for an ENUM, unless its table has an insert trigger.
