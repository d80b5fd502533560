package retentionclock

import (
	"encoding/binary"
	"time"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/causal"
	"meshdb/internal/storage/kv"
)

// The value of an arrival record is a version vector, and this node's wall time when it was written. Only searches of
// the log use that time.

func appendArrivalTime(encodedVector []byte, wallTime time.Time) []byte {
	return binary.AppendVarint(encodedVector, wallTime.UnixMilli())
}

func decodeArrival(encoded []byte) (causal.Vector, time.Time, error) {
	decoder := wire.NewReader(encoded)
	vector, wallTime := causal.ReadDots(&decoder), time.UnixMilli(decoder.ReadVarint())
	return vector, wallTime, kv.MarkCorrupt(decoder.Finish())
}

// FindCommitsArrivedBefore returns commits that had certainly arrived before bound, on this node's wall clock.
func (c *Clock) FindCommitsArrivedBefore(bound time.Time) (*causal.CommitSet, error) {
	var arrived causal.Vector
	isBefore := true // stays false even if the wall clock was set back afterwards
	err := kv.State{Snapshot: c.database}.ScanPrefix(kv.ArrivalSpace, nil, func(_, encoded []byte) error {
		vector, wallTime, err := decodeArrival(encoded)
		if isBefore = isBefore && wallTime.UnixMilli() < bound.UnixMilli(); isBefore {
			arrived = vector
		}
		return err
	})
	return c.graph.Expand(arrived), err
}
