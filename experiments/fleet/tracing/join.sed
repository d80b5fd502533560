# internal/sync/statesync/join.go
s/^\treturn join.result, nil/println("trace: joined rows", join.result.RowCount); &/
