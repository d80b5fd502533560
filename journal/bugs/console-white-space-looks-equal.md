# Competing values that differ only in white space looked equal

**Found by** a developer of the console, a model, by running each action of about 40 shapes of conflict in a browser.

**Symptom.** A card offered two values that nobody could tell apart.

**Cause.** A trailing or non-breaking space has no visible form.

**Fix.** Such values are also shown with escapes.

**Test.** `TestConsoleCardsStateTheEffectOfEachAction`.

**Cost.** None.
