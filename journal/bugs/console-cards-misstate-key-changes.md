# Conflict cards misstated what their actions do to changed keys

**Found by** a developer of the console, a model, by running each action of about 40 shapes of conflict in a browser.

**Symptom.** A moved row was called deleted, and "Restore" made a second row without saying so. "Discard the key change" and "Keep it under
the new key" also discarded another row under the old key, which the latter card could not restore. "Delete it under the new key" deleted
the row that was shown under the old one. "Will return with the edit" was said of an edit of an earlier row, and a respelled key was called
a decision to keep the row.

**Cause.** The cards chose their text by the deletions alone, and ignored `moved_to`, `previous_row` and the insertions.

**Fix.** Each shape has its own text, and a hidden row under the old key can be restored.

**Test.** `TestConsoleCardsStateTheEffectOfEachAction`.

**Cost.** None.
