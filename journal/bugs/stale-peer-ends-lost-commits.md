# A stale laptop ends a restored server's wait for lost commits

The operator tester, a model, noted it as a lead, and it repeated on running nodes.
The server answers without its last row, until it syncs with a peer that holds it. No edit is lost.

**Cause.** A backup cannot name later commits, and `reduceLossLocked` ends the wait after it has caught up with any peer. Only an answer from every member would prove that it has them all.

**Failed attempt.** The backup waited for a member with `--advertise`, or for every member. That refused SQL after a stale laptop, and was undone. Where no other member advertises, a node that had all its
commits back refused SQL while one laptop was away, and `TestRestoredBackupMergesOnlyItsUnmergedBranchWork` needed `accept-loss`. A stale server still ended the wait.
For `repair`, the rule failed `TestRepairKeepsTheAccountsOfFormat1`.

**Fixed** in format 4; see [When a restored node may answer](../restore-witness.md).
