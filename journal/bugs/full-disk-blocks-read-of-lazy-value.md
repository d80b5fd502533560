# A laptop below the disk's reserve could read no photo that it had to fetch

**Found by** the `durability` tester, a model, as a lead. Reads are promised to work on a full disk.

**Cause.** A fetched value needed the room of a commit.

**Fix.** A value that a statement awaits on a laptop may use three eighths of the reserve. The next fetch removes it, so the reserve does not fill, and the cache stays.

**Test.** `TestLaptopWithAFullDiskReadsLazyValues`.
