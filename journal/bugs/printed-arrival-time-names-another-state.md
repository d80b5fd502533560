# A printed arrival time named another state

**Found by** the workflows tester, a model. `log` and `show` printed local times without a zone and in whole seconds. `AS OF` read that text as UTC, and returned rows that were
hours off. `log --since` read a time of `mesh_commits` as local, and omitted commits.

**Cause.** Two parsers with different default zones, and output that named neither.

**Fix.** Commands print the offset, and an arrival to the microsecond. `AS OF`, `--since` and `--until` share `history.ParseTime`.

**Cost.** `--since` and `--until` now read a time without an offset as UTC.

**Tests.** `TestTimeFlagsReadWhatCommandsAndSQLPrint`, `TestPrintedTimesNameTheirState`.
