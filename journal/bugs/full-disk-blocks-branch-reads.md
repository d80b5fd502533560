# Below the disk reserve, a closed branch was unreadable

The fault tester, a model, left 18 MiB of a 64 MiB reserve free. A query of a branch and a backup failed, and `verify` advised a repair.

Opening a store demanded room for a whole memtable, in case the log was full. It now demands room for the records that the log holds.
`verify` also listed any error as damage. A lack of disk space, memory or file descriptors now fails it with that error instead, and `repair` no
longer takes one for a reason to rebuild a store.

`TestOpeningNeedsRoomOnlyForTheReplayedRecords` in `internal/storage/disk` and `TestVerifyFailsWithoutReportingDamageWhenFilesCannotBeOpened` in
`internal/storage/store` show them. The fix has no cost.
