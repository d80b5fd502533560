# After a scoped laptop's revert, other servers refused the photo

A tester overwrote a photo on a scoped laptop, reverted that, and synced with one of two servers. Other laptops of the scope could never read or prefetch the photo
through the second server, which held it. `INSERT ... SELECT` of a photo did the same.

**Cause.** A scoped writer's reference counts only if the writer is a known supplier of the bytes. Suppliers travelled only with the bytes,
so a server that had those already never learned of the proof.

**Fix.** A server announces a new supplier to the other servers, which forward it. One that was offline then searches all reachable servers before it refuses a read,
and stores the answer. Announcements alone fail after a partition, and searches alone fail once the first server is destroyed. A search costs a query in each direction of
each link between servers; that is unmeasured at scale. Proofs in every offer were rejected: each start of a laptop would hash all its photos.

A reference that a scoped node wrote with `--allow-missing-values` has no proof, and needed [a later fix](server-refuses-values-of-a-scope.md).

**Test.** `TestValueSyncReplicatesLaterSuppliers`.
