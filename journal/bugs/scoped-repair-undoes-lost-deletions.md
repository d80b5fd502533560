# `repair` of a scoped node undoes lost updates and deletions

**Found by** the operations tester, a model, as a lead. After a restore of the only server, a deleted patient returned although a laptop still showed the deletion.

**Cause.** Only rows whose insert was lost were committed again.

**Failed attempt.** Committing each lost SQL write with the versions that it must have superseded returned those deletions and updates without a conflict. But a laptop has only a part of another node's commit. The laptops
tester, a model, showed five losses that format 4 did not have: a deletion without its copy to a `full_only` archive, half of a migration, a difference and an update without their reverts, and a photo
that nobody holds. The change was undone.

**Fix.** Every lost version that the laptop holds is written again, whatever the kind of its commit, and supersedes nothing that the server has. The tables show what the laptop showed, and the server's value stays in a conflict.
A photo that the laptop lacks is pending. Under `max`, the write supersedes the values that the laptop's base included and its record no longer had; otherwise the greater one was shown silently. A write to a lost table or column fails the repair, as the laptop's own do.
The insert of an outside row, of which the laptop has no value, is no longer repeated.

A tester of the fix, a model, found two faults. Under `max`, the first version superseded only the values that a write names as lowered, and so missed the backup's value after a raise and a correction. And a stale laptop repeated
a deletion after a current one had repeated its revert. Such a deletion is now pending. A later tester's fuzzer found that the deletion of a replaced row superseded the repeated deletion of the
earlier row, which returned: a copy was found by its commit alone, and now also by its generation.

**Cost.** One conflict for each lost cell or deletion. A laptop's own commits are whole, and close those that another laptop's repair opened for them. One needless conflict remains if the author's commits keep their IDs and it
has edited the cell again. A difference under `sum`, and a write under `latest` or `max`, opens none, so it can apply without the rest of its commit.

**Test.** `TestScopedRepairRepeatsLostWritesOfOtherNodes`, `TestScopedRepairOfStaleLaptopUndoesNoRevert`, `TestScopedRepairsOfAuthorAndReaderOpenNoConflict`, and the scripts `scoped_repair_re*`.
