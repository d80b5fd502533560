# A pruned epoch was compared by 16 bits of its hash

**Found by** its author, a model, as [a cost of the commit sets](../commit-sets.md#twelve-bytes-and-the-hash).

**How it showed.** If a running process is cloned, two histories can share an epoch. A node that had received that epoch already pruned accepted an extension of the other history once in 65,536 times.

**Cause.** A state sync sent 2 bytes of such an epoch's hash.

**Fix.** It sends 8. A miss is then as unlikely as two equal epoch IDs, which the design already excludes. The exporter reads the further bytes from the epoch records, so the stored blocks and the digest are unchanged, and nothing is migrated.

**Cost.** 6 more bytes for each pruned epoch in a first copy, computed as 2.6 MB at 440,000 epochs and 22 MB at 3,750,000. The exporter reads each of those records, and holds 30 bytes for it meanwhile.
No node can restore the bytes of an epoch that it received under format 4. A scoped node still gets 2 bytes, and its server compares each upload.

**Test.** `TestPrunedEpochOfAClonedDiskContinuesOnlyWithItsOwnHistory` forges each of the 8 bytes, also at a node two state syncs away.
