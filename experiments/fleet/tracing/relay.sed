# internal/sync/replication/relay.go
s/^\tsegment := &relayedSegment{Offer: offer, item: arrived.item}/&; println("trace: relaying unmerged bytes", len(arrived.item))/
