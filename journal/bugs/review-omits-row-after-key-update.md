# A row left the review list when its key changed

Found by the core tester, a model. A listed visit was given another primary key, kept its parent, and was no longer listed.

**Cause.** The key update counted as the author of the reference.

**Fix.** The list follows the move to the previous key, and takes the author from there. It cannot if that key has been reused, or the move
is collected.

**Test.** `TestReviewListKeepsARowWhoseKeyChanges` in `internal/history`.

**Cost.** A list with candidates scans the deleted rows of their tables. Not measured.
