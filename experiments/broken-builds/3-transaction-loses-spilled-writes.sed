# internal/kv/spilling_map.go
# With: thresholds/small-steps.sed
# Flags: --import-rows 15000 --importers server1,server2 --faults pause --servers 2 --laptops 2
# A large transaction keeps only the last run of the writes that it spilled.
s/append(\[\]\*spilledRun{run}, entries.runs...)/[]*spilledRun{run}/
