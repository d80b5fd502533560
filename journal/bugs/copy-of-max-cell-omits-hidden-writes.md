# A revert or `restore` under `max` lost the writes that the greatest had hidden

Found by the record tester, a model. Two nodes wrote 28 and 75. The second wrote 90, and reverted 90 and then 75: the cell showed 0 without a conflict.
Likewise, `restore` beside an edit that had lowered or reverted the greatest value omitted the other node's.

**Cause.** Reverts, merges and tombstones kept only the greatest of several settled versions.

**Fix.** They write the others again as pending versions (`listSettledValues`, `Tombstone.settled`). `restore` does so only beside an edit, and under `latest` too.

**Test.** `max_reverts_lose_concurrent_write.py`, `max_restore_omits_hidden_concurrent_write.py`, `max_restore_after_revert_omits_hidden_write.py`, seed 70266 of
`policies`, and [the workload `cell`](withdrawn-max-value-overwrites-later-edit.md).

**Cost.** Such a cell holds the hidden versions until its next write, as it did before the reverted commit. `ON UPDATE CURRENT_TIMESTAMP` columns do not.
