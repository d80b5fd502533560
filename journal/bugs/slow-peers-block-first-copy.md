# Sixteen slow first copies blocked every other

The sync tester, a model, found it. A server had 16 snapshot slots, and a join on loopback waited behind 16 at 8 kB/s.

A snapshot that has not been read for a second is waiting for its link, and no longer counts against the 16. The total is bounded at 128, which docs/reference/limits.md states. `TestSlowSnapshotsDoNotDelayAnother` shows it. Each further snapshot holds a view and its frames that are read ahead; that memory was not measured.
