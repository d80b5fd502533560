package retentionclock

import (
	"sort"

	"meshdb/internal/model/causal"
	"meshdb/internal/storage/kv"
)

// ArrivalOrder holds the version vectors of the arrival records, oldest first. It orders commits whose headers are pruned.
type ArrivalOrder struct {
	graph   *causal.Graph
	vectors []causal.Vector
	// coverages is parallel to vectors. An element is nil until it is needed.
	coverages []*causal.CommitSet
}

// ReadArrivalOrder reads all arrival records.
func (c *Clock) ReadArrivalOrder() (*ArrivalOrder, error) {
	order := &ArrivalOrder{graph: c.graph}
	return order, kv.State{Snapshot: c.database}.ScanPrefix(kv.ArrivalSpace, nil, func(_, encoded []byte) error {
		vector, _, err := decodeArrival(encoded)
		order.vectors, order.coverages = append(order.vectors, vector), append(order.coverages, nil)
		return err
	})
}

// IsBefore reports whether a record covers earlier and not later.
func (o *ArrivalOrder) IsBefore(earlier, later causal.Dot) bool {
	index := sort.Search(len(o.vectors), func(index int) bool { return o.getCoverage(index).Covers(earlier) })
	return index < len(o.vectors) && !o.getCoverage(index).Covers(later)
}

func (o *ArrivalOrder) getCoverage(index int) *causal.CommitSet {
	if o.coverages[index] == nil {
		o.coverages[index] = o.graph.Expand(o.vectors[index])
	}
	return o.coverages[index]
}
