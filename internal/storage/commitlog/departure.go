package commitlog

import (
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"

	"meshdb/internal/model/causal"
	"meshdb/internal/storage/kv"
)

// MaxPendingDepartureCount bounds the vectors that wait for the sealer. A clinic has fewer laptops.
const MaxPendingDepartureCount = 64

// departures has the points of the log at which peers were disconnected. The sealer ends segments there, so that a peer's backlog
// starts with a stored segment instead of a part of one, which would be decoded and encoded again before anything is sent.
type departures struct {
	vectors *lru.Cache[string, causal.Vector] // by member, until they are located

	// These fields are guarded by logSealer.mutex. positions has, for each member, the last entry that it holds a commit of.
	positions map[string]uint64
	// followsSmallSegment means that the last sealed segment is small. Reads would combine it with a small successor.
	followsSmallSegment bool
}

// RecordPeerDisconnect records the commits that member held when its link ended. It does not wait for the disk.
func (l *Log) RecordPeerDisconnect(member string, held causal.Vector) {
	l.departures.vectors.Add(member, held)
}

// locateDepartures converts the notified vectors to positions.
func (l *Log) locateDepartures(source kv.State) {
	reader := l.NewReader(source, nil)
	for _, member := range l.departures.vectors.Keys() {
		held, _ := l.departures.vectors.Peek(member)
		l.departures.vectors.Remove(member)
		var last uint64
		for _, tip := range held {
			// A pruned commit has no position.
			if positions, err := reader.findPositions([]causal.Range{{Epoch: tip.Epoch, First: tip.Sequence, Last: tip.Sequence}}); err == nil {
				last = max(last, positions[0])
			}
		}
		l.departures.positions[member] = last
	}
}

// countSegmentEntries returns how many of the entries at positions form the next segment: those through the last departure, or all.
func (d *departures) countSegmentEntries(positions []uint64, weights []int) (entryCount int) {
	for _, position := range d.positions {
		if index, found := slices.BinarySearch(positions, position); found {
			entryCount = max(entryCount, index+1)
		}
	}
	if entryCount == 0 || d.followsSmallSegment && sumWeights(weights[:entryCount]) < smallEntryWeight {
		entryCount = len(positions)
	}
	d.followsSmallSegment = sumWeights(weights[:entryCount]) < smallEntryWeight
	return entryCount
}
