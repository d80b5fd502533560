# A file size limit on the write-ahead log ended `serve`

The operator tester, a model, noted it as a lead, and it repeated on running nodes.
The process panicked. Afterwards the directory verified, and held its acknowledged row.

**Cause.** Pebble cannot continue after a failed write of its log, and `disk.Guard` knew only of a full disk, not of EFBIG.

**Fix.** The guard refuses a batch above a quarter of the limit, starts a new log file before the limit, and sizes memtables, tables and manifests by the limit at the start.
EFBIG otherwise counts as a full disk. Only retrying would have blocked every writer once one log file was full.

The first fix also refused a backlog of small commits, which a tester of the fix, a model, found. A merge now ingests tables from a size that depends on the limit.

`TestFileSizeLimitRefusesOnlyOversizedCommits` and `TestFileSizeLimitAdmitsABacklogOfSmallCommits` show it.

**Cost.** One `getrlimit` for each batch. Under a limit of less than about 70 MiB, log entries can stay uncombined, which is logged.
A limit that is lowered below the active log's size makes commits wait until it is raised.
Under a limit of 1 MiB, a backlog of 900 commits of 1 kB needs a larger table, and is refused until the limit is raised.
