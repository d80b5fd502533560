# internal/statesync/backfill.go
# Flags: --servers 2 --laptops 1 --faults absence --importers server1 --import-rows 40000 --rate 100 --gc-age 10m --mixed 60s --convergence-timeout 60s
# History that arrives after its rows enters the log, but the rows do not get their previous values.
s/err != nil || !j.Admission.RemainingGap.LacksRowHistory/true/
