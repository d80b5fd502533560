# internal/model/merge/write.go
# A row that takes over a key merges with concurrent edits of the previous row.
/^\t\tb.generation++$/d
