# A `delete` conflict named either spelling of its key

An intermittent failure of `TestConsoleCardsStateTheEffectOfEachAction` showed it, and running nodes repeat it in about half of the attempts. The restored row is right.

**Cause.** A row's key is decoded from its first presence version, and the deletion and the respelling rank by their random commit IDs. Nodes agree on it.
A reviewer, a model, found that the console also replaced the preview's correct key by that one when it loaded the row's label.

**Fix.** The console keeps the preview's key. A row is named by the highest write of its key, which `restore` shows, before any deletion.

**Test.** That browser test, unchanged; `internal/testing/sim/testdata/deleted_spellings`.

**Cost.** None was measured. Conflict IDs do not change.
