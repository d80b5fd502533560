# internal/sync/statesync/backfill.go
# With: thresholds/defer-small-logs.sed
# Flags: --servers 2 --laptops 1 --faults absence --importers server1,server2 --import-rows 2000 --rate 100 --gc-age 10m
# History that arrives after its rows enters the log, but the rows do not get their previous values.
s/err != nil || !j.Admission.RemainingGap.LacksRowHistory/true/
