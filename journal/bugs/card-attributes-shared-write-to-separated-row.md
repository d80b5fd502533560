# Cards said that a write was for the separated patient, although its author saw both

Found by the console tester, a model. The offered move was then refused.

**Cause.** `parent_moved_to` is set if the author saw the separated insert, alone or not. The card of an edit took the value that it had replaced for a late edit.

**Fix.** Such a child's conflict has `separated_to`, as such an edit's has. The cards then say that the author saw both, and offer no move.

The API's `actions` omits `separate` too. The random histories still try it, through `ListCandidateActions`, so their seeds keep their choices.

**Test.** `TestConsoleOffersNoMoveOfAWriteWhoseAuthorSawBothInserts`.
