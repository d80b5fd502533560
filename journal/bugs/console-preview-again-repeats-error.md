# "Preview again" only repeated the error

**Found by** the console tester, a model.

**Symptom.** After a third value arrived, every new preview of the resolution was refused.

**Cause.** The dialog sends the revision of the card behind it, which only a reload of the page changes.

**Fix.** After a refusal the dialog tries a preview. If that is refused too, it offers "Show the latest", which reloads the page.

**Test.** `TestConsoleReloadsACardAfterAThirdValue`.

**Cost.** One more dry run after a refusal.
