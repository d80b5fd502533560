# An ENUM's error value could not be loaded again

**Found by** the second clients tester, a model.

**Symptom.** After one `INSERT IGNORE` of an unknown label, the dump and the CSV export failed to load.

**Cause.** Both write it as empty text, which only IGNORE accepted.

**Fix.** An INSERT outside strict mode reads empty text as that value, so the dump loads. The import still refuses it.

**Failed attempts.** The import accepted empty text too. A new tester, a model, showed that any file with `""` then stored the error value
silently, which is worse than the refusal, so that was undone. The export needs a distinct text for it.

**Test.** `TestDumpLoadsRowsThatBreakAConstraint`; the import is a known issue.

**Cost.** None.
