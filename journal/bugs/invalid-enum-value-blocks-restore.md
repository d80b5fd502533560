# An ENUM's error value could not be loaded again

**Found by** the second clients tester, a model.

**Symptom.** After one `INSERT IGNORE` of an unknown label, the dump and the CSV export failed to load.

**Cause.** Both write it as empty text, which only IGNORE accepted.

**Fix.** An INSERT outside strict mode reads empty text as that value, so the dump loads. The CSV export writes it as `#INVALID!`, which the import reads back, with or without triggers. The import still refuses empty text.

**Failed attempts.** The import accepted empty text too. A new tester, a model, showed that any file with `""` then stored the error value
silently, which is worse than the refusal, so that was undone.

**Test.** `TestDumpLoadsRowsThatBreakAConstraint` and `TestExportImportRoundTripOfEnumErrorValue`.

**Cost.** A program that reads an export sees the marker instead of empty text.
