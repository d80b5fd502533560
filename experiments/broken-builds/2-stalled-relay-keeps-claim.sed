# internal/replication/relay.go
# Flags: --laptops 2 --faults partition --import-rows 10000 --gc-age 10m --link-mbit 8 --convergence-timeout 45s
# A node waits for ever for the blocks of a relayed segment that no neighbour has in memory any more.
s/return segment.isWithdrawn || m.now >= segment.obtainableAt+stallTimeout/return segment.isWithdrawn/
