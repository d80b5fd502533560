# internal/sync/replication/pacing.go
# Flags: --round-trip 40ms --rate 100 --faults pause --gc-age 10m
# A loaded node postpones its next merge of live traffic by an hour.
s/= startedAt+interval, /= startedAt+time.Hour, /
