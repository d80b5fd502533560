# A reference that was older than its foreign key changed its parent

The identity and scopes testers, both models, found it. A reverted visit showed under the patient who had since got its record number. A note that a node wrote while another added the foreign key reached the scope of an earlier patient with its key.

**Cause.** Without a foreign key a reference has no mark. One to a `UNIQUE` index then means any row, and one to a primary key means the first.

**Fix.** `ADD FOREIGN KEY` to a `UNIQUE` index makes each unmarked child accept its parent. A scope does not get an unmarked orphan through a parent that was removed both before the reference and before the foreign key was added.

**Rejected.** Marking a child when it is deleted: a revert returns the superseded versions, and not the deletion's last values.

**Cost.** That `ADD` writes each child once, so a concurrent deletion of one is a `delete` conflict. Such an orphan is in no scope until it is resolved.

**Tests.** `TestAddedForeignKeyKeepsAnOlderChildWithItsParent`, `TestReferenceWithoutConstraintIsNoOrphanOfEarlierRow`.
