# internal/merge/conflict.go
# Overlapping edits of a cell raise no conflict.
s/return !column.MergesByMax && slices.ContainsFunc/return len(register) == 0 \&\& slices.ContainsFunc/
