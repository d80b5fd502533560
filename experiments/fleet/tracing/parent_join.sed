# internal/sync/statesync/parent_join.go
s/^\treturn keys$/println("trace: ranked parent keys", len(keys)); &/
