# Cards said that a write was for the separated patient, although its author saw both

Found by the console tester, a model. The offered move was then refused.

**Cause.** `parent_moved_to` is set if the author saw the separated insert, alone or not. The card of an edit took the value that it had replaced for a late edit.

**Fix.** Such a child's conflict has `separated_to`, as such an edit's has. The cards then say that the author saw both, and offer no move.

**Not fixed.** The API's `actions` still lists `separate`, which is refused. Removing it changes the random choices of `TestRandomHistories`, so that open seed 4129 no longer reaches its bug.

**Test.** `TestConsoleOffersNoMoveOfAWriteWhoseAuthorSawBothInserts`.
