# A second repair took unsent commits for received ones

The operator tester, a model, found it on running nodes. It printed "No unsent edit is lost" after losing the three that a first repair had restored.

**Cause.** The watermark named only commits that the store had written itself, and a repaired store has applied them.

**Fix.** While a store with unconfirmed commits has written none, its watermark names the node's last one.

**Test.** `TestSecondRepairReportsTheUnsentCommitsThatTheFirstRestored`.

**Cost.** None.
