# Conflict cards misstated schema conflicts

**Found by** a developer of the console, a model, by running each action of about 40 shapes of conflict in a browser.

**Symptom.** The card of a dropped table showed the row of a new table with that name, and a deleted row showed a dropped column's value in
a new column of that name. A deletion from a dropped table was not shown. "Dismiss" promised a schema without a column that had been added
under another name, accepting a drop claimed to discard values that return with it, and a generated column's expression was called a rule.

**Cause.** Rows and cells were found by name, and one text served all causes.

**Fix.** A dropped table's card loads no row, history marks a dropped column's cell as `name_reused`, and each cause has its own text.

**Test.** `TestConsoleCardsStateTheEffectOfEachAction`.

**Cost.** One more field in the API.
