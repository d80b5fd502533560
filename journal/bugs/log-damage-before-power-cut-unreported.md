# Damage to the end of the log passed for a torn write

This was a documented limit, and the fleet tester, a model, showed it: 200 acknowledged inserts, a power cut, one zeroed sector, and the node
started with 198 rows and no report.

The watermark, which records how much of the log is durable, was synced in the background. For up to 250 ms after an acknowledgement, a
power cut could discard it, and recovery then took the damaged record for an unfinished one.

The watermark is now synced after each fsync of the log, before the commit is acknowledged. The two cannot overlap: a watermark that
reached the disk first would report damage after an ordinary power cut. `TestLossOfTheLastAcknowledgedRecordIsReportedAfterAPowerLoss`
in `internal/recovery/repair` shows it.

Each group commit now waits for two fsyncs. In `BenchmarkDurableCommit`, five alternating runs on a busy 32-core virtual machine gave medians of
0.40 ms before and 0.58 ms after for one client, and 47 and 51 µs a commit for 32 clients. The runs varied by a factor of four or more. On a
disk whose fsync dominates, expect a single client's commits to take up to twice as long.
