# The Sync page kept reporting success after an interruption

**Found by** the console tester, a model.

**Symptom.** "Sending: done" stood above "1 commit saved only on this node", and an old "Synced" above "The last sync was interrupted".

**Cause.** The progress of an interrupted sync is that of its last link, and the notice of a manual sync never expired.

**Fix.** Sending is "not finished" while an interrupted node has unconfirmed commits. The notice goes when a sync is interrupted or fails,
and says "with this peer only" if one already was.

**Test.** `TestConsoleWithdrawsSuccessAfterAnInterruption`.

**Cost.** None.
