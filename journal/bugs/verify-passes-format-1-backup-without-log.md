# `verify` passed a backup of format 1 that lacked its write-ahead log

An operations tester, a model, noted it as a lead, and it repeated on running nodes. With the `.log` file deleted, `verify` and `repair` found no damage, and the backup lacked its last commits.

**Cause.** Only the watermark named the log files that must exist, and format 1 wrote none.

**Fix.** A Pebble checkpoint always includes the open log file. So a directory that still has a checkpoint's markers, and neither a watermark nor an unflushed log file, is reported as damaged.
Other directories of format 1 are not checked, since a crash during a start can leave one without such a file.

`TestMissingLogOfABackupWithoutWatermarkIsReported` shows it. It costs nothing.
