# internal/storage/store/publication.go
# A commit is acknowledged while it is still in the write-ahead log's buffer.
s/LogData(nil, pebble.Sync)/LogData(nil, pebble.NoSync)/
