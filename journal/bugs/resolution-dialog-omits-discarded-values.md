# A resolution's dialog did not show what it discards

Found by the console tester, a model. A seventh version was behind "Show more", two long notes collapsed to one prefix, or the other photo could not be fetched.

**Cause.** The dialog showed only the value that stays, and relied on the card for the others.

**Fix.** It lists the discarded versions, expands long values, and fetches lazy ones before it enables its button.

**Tests.** `TestConsoleDialogShowsEveryVersionThatItDiscards`, `TestConsoleDialogShowsLongValuesInFull`, `TestConsoleDiscardsNoPhotoThatItCannotShow`.

**Cost.** The console cannot discard a lazy value while no connected node has it; `meshdb resolve` can.
