# internal/model/merge/conflict.go
# Overlapping edits of a cell raise no conflict.
s/ || hasCompetingValues(column, register)$//
