# A revert of format 2 outranks a concurrent revert of format 3

Found by the history tester, a model. A laptop that had not upgraded reverted the second of two mistakes. An upgraded server later reverted both.
The first mistake is shown, and an `update` conflict holds the right value. This bug is open (`upgrade_shows_reverted_value.py`).

**Cause.** A value with `IsPriorValue` ranks below the others of its priority, and reverts of format 1 or 2 lack that flag.

**Considered.** Ranking every revert by its commit's kind changes what stored rows show at the upgrade, where a revert competes with a branch merge.
Ranking two reverts by their clocks is no order: an old revert can be above a merge, which is above a new revert, which is above the old one.
Choosing in `FindShown` alone would disagree with the code that takes a register's first version as shown. None of these was built.

**Failed attempt.** At its upgrade, a store of format 1 or 2 wrote each value of an unconfirmed revert again, with the flag and with the clock of that revert as its rank. That passed the script.
But `TestDataDirectoryHasItsContent` failed for both formats: the released fixtures got another commit set, and a row's history an update from `Ada` to `Ada`. Every node without a peer would get such an
entry for each value that it had ever reverted. The fault needs two concurrent reverts and leaves both values in a conflict, so the commit was not kept.
