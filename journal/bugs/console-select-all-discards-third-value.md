# "Select all" discarded a third value unseen

**Found by** the console tester, a model.

**Symptom.** A value that arrived for a shown card was closed with the rest.

**Cause.** That request sent no revisions, and the page's poll had renewed the listing.

**Fix.** It sends the revisions of the cards that were shown.

**Test.** `TestConsoleRefusesToResolveAllAfterAThirdValue`.

**Cost.** None.
