# internal/sync/replication/relay_rebuild.go
s/^\t\t\tm.cacheRelayed(segment)/&; println("trace: rebuilt a segment")/
