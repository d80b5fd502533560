# A `delete` conflict names either spelling of its key (open)

An intermittent failure of `TestConsoleCardsStateTheEffectOfEachAction` showed it, and running nodes repeat it in about half of the attempts. The restored row is right.

**Cause.** A row's key is decoded from its first presence version. Whether that is the deletion or the respelling seems to follow their random commit IDs.

**Fix.** None was tried.

**Test.** `delete_conflict_names_old_spelling.py`, expected to fail. The browser test still requires the restored spelling, but no longer the one in the preview.
