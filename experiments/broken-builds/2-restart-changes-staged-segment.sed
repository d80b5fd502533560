# internal/sync/statesync/segment_staging.go
# With: faults/change-batch.sed
# Flags: --servers 1 --laptops 1 --faults kill --importers server1,laptop1 --import-rows 4000 --gc-age 10m --rate 1000 --link-mbit 1 --mixed 60s --convergence-timeout 120s
# A restarted node merges the staged segments of a slow transfer with a wrong key.
s/batches\[index\].Segment = segment/batches[index] = commit.Batch{Segment: segment}.ChangeKeys()/
