# `mesh_min_replicas` skipped what a retry left unchanged

**Found by** the values and durability testers, both models. A write failed with 1180, and the application saved again. The retry got OK while the data was on one disk:

| The retry | Cause | Fix |
|---|---|---|
| assigned the photo that the row already had | The wait covered the references in the commit, which omits an unchanged value. | It also covers each lazy value whose content the transaction gave to a row that still has it. Those values are pinned again. |
| assigned an unchanged dose, and updated a node-local row | A transaction whose changed tables were all local did not wait. | It waits if any statement had a replicated table as its target, even without a matching row. |

**Rejected.** Waiting for all unconfirmed values, or all of the row's: one slow photo would fail unrelated writes. Waiting for the whole lease: it includes values that a savepoint has undone, which no server fetches.

**Cost.** Saving an equal photo again reads its file, and a server hashes it once more.

**Tests.** `TestWriteWaitsForTheLazyValuesThatItLeavesUnchanged`, `TestWriteWithoutEffectWaitsForReplicasBesideALocalWrite`.
