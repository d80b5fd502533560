# internal/sync/replication/relay_blocks.go
s/^func (l \*Link) completeSegment(segment \*relayedSegment) {/& println("trace: assembled relayed bytes", len(segment.item))/
