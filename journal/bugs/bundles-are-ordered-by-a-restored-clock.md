# A restored node's slow clock misordered bundles

**Found by** the operator tester, a model. A backup was restored on a machine whose clock was an hour behind.

| How it showed | Cause | Fix |
|---|---|---|
| A bundle from before the restore ended the wait, and SQL answered without an acknowledged row. | The bundle's time was compared with that of the loss. | A backup or an empty store needs a bundle that answers one of those that it has written since. |
| A laptop applied the restored node's bundle, and still counted a lost commit as saved. | The bundle counted as superseded by its time. | If each of two bundles has commits that the other lacks, their writer was restored in between. Only the commits in both stay confirmed. |

**Rejected.** Accepting any answered time between the loss and now. Once the slow clock has passed the time of a bundle from before the restore, the answer to that one would count.

**Cost.** A restored backup always needs a bundle in each direction.

**Still possible.** A bundle from such a node that has no new commit is indistinguishable from an old one. The loss shows with its answer to the next bundle.

**Tests.** `TestBackupWithASlowClockTakesNoEarlierBundleForALaterOne`, `TestBundleOfARestoredPeerWithASlowClockWithdrawsItsConfirmations`.
