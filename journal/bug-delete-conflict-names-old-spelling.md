# A `delete` conflict names either spelling of its key (open)

An intermittent failure of `TestConsoleCardsStateTheEffectOfEachAction` showed it, and running nodes repeat it in about half of the attempts. The restored row is right.

**Cause.** A row's key is decoded from its first presence version, and the deletion and the respelling rank by their random commit IDs. Nodes agree on it.
A reviewer, a model, found that the console also replaced the preview's correct key by that one when it loaded the row's label.

**Fix.** The console keeps the preview's key. The name of the conflict is open, and no fix was tried for it.

**Test.** That browser test, unchanged; `delete_conflict_names_old_spelling.py`, expected to fail.
