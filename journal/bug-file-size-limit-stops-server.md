# A file size limit on the write-ahead log ends `serve`

Open. The operator tester, a model, noted it as a lead, and it repeated on running nodes.
The process panicked. Afterwards the directory verified, and held its acknowledged row.

**Cause.** Pebble cannot continue after a failed write of its log, and `disk.Guard` retries only on a full disk, not on EFBIG.

**No fix was tried.** Retrying would block every writer until the limit is raised, whereas a restart begins a new log file.

[`file_size_limit_stops_server.py`](../test/knownbugs/testdata/file_size_limit_stops_server.py) shows it.
