# A pin cannot be released after a deletion, and ends with a copy of the root

**Found by** the scopes tester, a model.

**Cause.** A release looked up the shown row, and a pin named the table's ID.

**Fix.** A release also matches the pins by primary key. A pin follows the copy marks of its row, so it does not pass to another patient who got the key.

**Test.** `TestPinOfDeletedRowCanBeReleased`, `TestPinFollowsOnlyTheCopyOfItsRow`.
