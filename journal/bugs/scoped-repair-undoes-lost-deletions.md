# `repair` of a scoped node undoes lost updates and deletions

**Found by** the operations tester, a model, as a lead. After a restore of the only server, a deleted patient returns although a laptop still shows the deletion. It is open.

**Cause.** Only rows whose insert was lost are committed again.

**Failed attempt.** Committing each lost SQL write that the laptop shows returned those deletions and updates without a conflict. But a laptop has only a part of another node's commit. The laptops
tester, a model, showed five losses that format 4 did not have: a deletion without its copy to a `full_only` archive, half of a migration, a difference and an update without their reverts, and a photo
that nobody holds. The change was undone. Repeating them safely needs the whole commits, as in a sealed copy, or a conflict for each write.

**Test.** `TestRepairOfScopedNodeRepeatsItsRevertAndNoPartOfAnotherNodesCommit` and the scripts `scoped_repair_repeats_*` show those losses.
