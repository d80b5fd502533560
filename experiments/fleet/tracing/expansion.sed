# internal/storage/keyprefix/expansion.go
s/^\thadLoadedKeys := /println("trace: expanding key prefixes"); &/
