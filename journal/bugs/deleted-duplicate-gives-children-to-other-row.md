# Deleting one of two rows with a UNIQUE value gave its children to the other

A tester, a model, gave two patients one chart number on two nodes. `DELETE` of one made her prescription the other's, without a conflict.

**Cause.** `adoptSeenChildren` took each deletion of a duplicate for the decision that both rows are one entity.

**Fix.** Only the resolution `delete` decides that. After SQL's `DELETE`, a child whose author saw only the deleted row is a `foreign_key` conflict, as it already was if it arrived later.

**Rejected.** Running the `ON DELETE` action: a program that removes duplicates, as the manual allowed, would silently delete their children. Refusing the statement would break it too.

**Cost.** Such a program must now accept the new parent with `keep`.

**In a merge,** the child then kept the branch's deletion from applying, which a tester, a model, found. If the branch had seen the child and another row still has the value, the merge now deletes the row and opens the same
`foreign_key` conflict (`TestMergeDeletesADuplicateWhoseChildItsBranchHadSeen`). A child that the branch has edited still withholds it.

**Test.** `TestDeletionOfADuplicateGivesNoChildToTheOtherRow`.
