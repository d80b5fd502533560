# A backup that was copied into its data directory repeated `INT` keys

**Found by** the replication tester, a model. After `accept-loss`, a new patient got the key of one from after the backup, and the two became one row.

**Cause.** The file `instance` had stayed, so the directory did not count as a copy, and no loss began that would have abandoned its key ranges.

**Fix.** The first process that opens a directory with the backup mark takes new ranges, and records that in the mark. Doing so at every start would let each command claim a range.

**Test.** `TestBackupThatIsCopiedOverItsDirectoryClaimsNewKeys`.
