# internal/storage/kv/empty_ranges.go
# With: thresholds/small-steps.sed
# The row cache keeps its entries when a merge ingests tables.
/^\t\td.rows.discardEntries(e.latestSnapshot + 1)$/d
