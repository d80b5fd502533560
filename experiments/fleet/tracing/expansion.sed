# internal/naming/expansion.go
s/^\thadLoadedKeys := /println("trace: expanding key prefixes"); &/
