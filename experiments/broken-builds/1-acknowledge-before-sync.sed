# internal/store/merge_job.go
# A commit is acknowledged while it is still in the write-ahead log's buffer.
s/batch.Commit(pebble.Sync)/batch.Commit(pebble.NoSync)/
