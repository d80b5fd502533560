# Deleting one of two rows with a UNIQUE value gave its children to the other

A tester, a model, gave two patients one chart number on two nodes. `DELETE` of one made her prescription the other's, without a conflict.

**Cause.** `adoptSeenChildren` took each deletion of a duplicate for the decision that both rows are one entity.

**Fix.** Only the resolution `delete` decides that. After SQL's `DELETE`, a child whose author saw only the deleted row is a `foreign_key` conflict, as it already was if it arrived later.

**Rejected.** Running the `ON DELETE` action: a program that removes duplicates, as the manual allowed, would silently delete their children. Refusing the statement would break it too.

**Cost.** Such a program must now accept the new parent with `keep`.

**Open.** A merge opens no `foreign_key` conflict, so it withholds a branch's deletion of such a row in a `delete` conflict, unless the branch has decided its children (`merge_withholds_deletion_of_unique_duplicate.py`).

**Test.** `TestDeletionOfADuplicateGivesNoChildToTheOtherRow`.
