# A node forgot that it had lost commits if its disk was full

**Found by** the `durability` tester, a model, as a lead. On running nodes, a peer reported the loss to a restored image on a full disk. After a restart with no peer in reach, the node answered without its row.

**Cause.** The loss is a local key, and the store refuses even those when less than an eighth of the reserve is free.

**Fix.** An empty file then stands for it, which needs no data block. A start that finds the file waits like a backup.

**Test.** `TestLossThatIsReportedOnAFullDiskOutlastsARestart`.
