# Stopping on a full disk left an intact node "damaged"

The operator tester, a model, filled the disk and stopped the node. The next start reported a damaged log and answered no SQL.

A write of the log waits for room, and gives up when the store closes. Its bytes had already been queued for the watermark, and Pebble's
last fsync then recorded them as durable. After a failed write, the file's fsyncs are no longer recorded; nothing after it is acknowledged.
`TestWriteThatIsAbandonedAtCloseIsNotRecordedAsSynced` in `internal/storage/disk` shows it. The fix has no cost.
