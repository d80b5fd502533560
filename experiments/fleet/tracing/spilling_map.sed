# internal/storage/kv/spilling_map.go
s/^\tm.recentBytes = 0/&; println("trace: spilled the writes of a transaction")/
