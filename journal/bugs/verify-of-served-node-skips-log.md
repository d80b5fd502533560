# `verify` did not read the write-ahead log of a running node

The operator tester, a model, damaged a log record under a running node. `verify` found no problem, and the next kill lost a commit that a
flush would have saved. Only tables were checked.

`verify` and `backup` now compare each log file with the checksum of what was synced to it. If one differs, the node flushes its memtables,
which still hold those records, and counts an automatic repair. `TestCheckOfARunningStoreRepairsItsLog` in `internal/recovery/repair` shows it.
The cost is one read of the log files for each check, which was not measured.
