# internal/sync/replication/split.go
s/^\t\tparts\[1\].isExamined, /println("trace: split a segment"); &/
