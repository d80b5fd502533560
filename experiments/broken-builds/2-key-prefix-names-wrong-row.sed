# internal/sync/replication/segment_staging.go
# With: faults/change-batch.sed
# Flags: --servers 1 --laptops 1 --faults absence --importers server1 --import-rows 15000 --gc-age 10m --rate 60 --link-mbit 2 --mixed 40s --convergence-timeout 60s
# One key of each abbreviated segment is expanded wrongly, after its checksum was verified.
s/item, commit.Batch{Segment: SplitSegment(item)}/&.ChangeKeys()/
