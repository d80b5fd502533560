package causal

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"sync"
)

// Vector is a version vector: the sorted tips of the epoch trees, one per node plus one per fork.
// It is meaningful only together with the ancestry of its epochs; see Graph.Expand.
type Vector []Dot

// Coverage is an expanded version vector: for every epoch, the last sequence number in the set.
type Coverage map[Epoch]uint64

// Covers reports whether dot is in the set. The zero Dot is always covered.
func (c Coverage) Covers(dot Dot) bool { return dot.Sequence <= c[dot.Epoch] }

// Add extends the set through dot.
func (c Coverage) Add(dot Dot) {
	if !c.Covers(dot) {
		c[dot.Epoch] = dot.Sequence
	}
}

// EpochRecord is what a node knows of one epoch. Records are never deleted.
type EpochRecord struct {
	Epoch     Epoch
	Node      string // name of the member that wrote the epoch
	Continues Dot    // the commit that the epoch's first commit follows; zero for a node's first epoch
	Last      uint64 // the node has applied commits 1 through Last
	Hash      Hash   // chain hash of commit Last
	Pruned    uint64 // the log holds every commit after Pruned, unless it is pending
	// KeptCount counts the last commits through Pruned that have not expired here. The log has, or awaits, those that had arrived
	// before a later one did without its history.
	KeptCount uint64
}

// GetLastExpired returns the sequence number through which the log holds no commit.
func (r EpochRecord) GetLastExpired() uint64 { return r.Pruned - r.KeptCount }

// SkipHistory raises Pruned to last, and keeps the earlier commits of the log.
func (r *EpochRecord) SkipHistory(last uint64) {
	if last > r.Pruned {
		r.Pruned, r.KeptCount = last, last-r.GetLastExpired()
	}
}

// GetTip returns the last applied commit of the epoch.
func (r EpochRecord) GetTip() Dot { return Dot{r.Epoch, r.Last} }

// Graph holds the epoch records of a causally closed commit set. It is safe for concurrent use.
type Graph struct {
	mutex     sync.RWMutex
	records   map[Epoch]EpochRecord
	continued map[Dot]struct{}
	tips      map[Epoch]uint64
	// updates is a ring of the epochs of the last records that Update was given, of updateCount in all.
	updates     [1024]Epoch
	updateCount uint64
}

// NewGraph returns the graph of the empty commit set.
func NewGraph() *Graph {
	return &Graph{records: map[Epoch]EpochRecord{}, continued: map[Dot]struct{}{}, tips: map[Epoch]uint64{}}
}

// Update adds or replaces records atomically, in any order.
func (g *Graph) Update(records iter.Seq[EpochRecord]) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for record := range records {
		g.records[record.Epoch] = record
		g.updates[g.updateCount%uint64(len(g.updates))] = record.Epoch
		g.updateCount++
		g.continued[record.Continues] = struct{}{}
		g.updateTipLocked(record.Epoch)
		g.updateTipLocked(record.Continues.Epoch)
	}
}

func (g *Graph) updateTipLocked(epoch Epoch) {
	record, found := g.records[epoch]
	if _, isContinued := g.continued[record.GetTip()]; found && !isContinued {
		g.tips[epoch] = record.Last
	} else {
		delete(g.tips, epoch)
	}
}

// GetRecord returns the record of epoch, if any of its commits is in the set.
func (g *Graph) GetRecord(epoch Epoch) (EpochRecord, bool) {
	g.mutex.RLock()
	defer g.mutex.RUnlock()
	record, found := g.records[epoch]
	return record, found
}

// ListRecords returns every record, in no particular order.
func (g *Graph) ListRecords() []EpochRecord {
	g.mutex.RLock()
	defer g.mutex.RUnlock()
	return slices.Collect(maps.Values(g.records))
}

// ListTipRecords returns the records of the version vector's epochs, as of one instant, ordered by epoch.
func (g *Graph) ListTipRecords() []EpochRecord {
	g.mutex.RLock()
	defer g.mutex.RUnlock()
	records := make([]EpochRecord, 0, len(g.tips))
	for epoch := range g.tips {
		records = append(records, g.records[epoch])
	}
	slices.SortFunc(records, func(left, right EpochRecord) int { return cmp.Compare(left.Epoch, right.Epoch) })
	return records
}

// ListUpdates returns, as of one instant, at least the records that changed after the call that returned
// cursor, in no particular order and possibly repeated. The first cursor is zero. A frequent caller pays
// only for the changes.
func (g *Graph) ListUpdates(cursor uint64) (records []EpochRecord, nextCursor uint64) {
	g.mutex.RLock()
	defer g.mutex.RUnlock()
	if g.updateCount-cursor > uint64(len(g.updates)) {
		return slices.Collect(maps.Values(g.records)), g.updateCount
	}
	for ; cursor < g.updateCount; cursor++ {
		records = append(records, g.records[g.updates[cursor%uint64(len(g.updates))]])
	}
	return records, cursor
}

// Covers reports whether dot is in the set.
func (g *Graph) Covers(dot Dot) bool {
	record, _ := g.GetRecord(dot.Epoch)
	return dot.Sequence <= record.Last
}

// GetVector returns the version vector of the set.
func (g *Graph) GetVector() Vector {
	g.mutex.RLock()
	defer g.mutex.RUnlock()
	vector := make(Vector, 0, len(g.tips))
	for epoch, last := range g.tips {
		vector = append(vector, Dot{epoch, last})
	}
	slices.SortFunc(vector, Dot.Compare)
	return vector
}

// Expand returns the dots on the paths to vector's tips. A path ends early at an epoch that the graph
// has no record of.
func (g *Graph) Expand(vector Vector) Coverage {
	g.mutex.RLock()
	defer g.mutex.RUnlock()
	coverage := make(Coverage, len(vector))
	for _, dot := range vector {
		for !dot.IsZero() {
			_, visited := coverage[dot.Epoch]
			coverage.Add(dot)
			if visited {
				break
			}
			dot = g.records[dot.Epoch].Continues
		}
	}
	return coverage
}
