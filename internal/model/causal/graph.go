package causal

import (
	"cmp"
	"fmt"
	"slices"
	"sync/atomic"
)

// EpochSource holds the epochs of a Graph. It can be newer than the graph's paths, and is safe for concurrent use.
type EpochSource interface {
	// FindRecord returns nil for an unknown epoch. The caller does not modify the record.
	FindRecord(epoch Epoch) (*LocatedRecord, error)
	// ScanPath visits, in order, the blocks of a path that end after position, until visit returns false. A block is valid during the call.
	ScanPath(path PathID, position uint64, visit func(PathBlock) bool) error
	// ScanRecords visits every record.
	ScanRecords(visit func(LocatedRecord)) error
}

// Graph is the epochs of a causally closed commit set. It holds the paths in memory, and reads other epochs than their last
// from a source. It is safe for concurrent use.
//
// An epoch that cannot be read counts as unknown, in the graph and in its CommitSets. A caller that stores or sends a
// conclusion from that must use WatchReads.
type Graph struct {
	source      EpochSource
	paths       atomic.Pointer[Paths]
	lastFailure atomic.Pointer[error]
}

// NewGraph returns the graph of paths.
func NewGraph(paths *Paths, source EpochSource) *Graph {
	graph := &Graph{source: source}
	graph.SetPaths(paths)
	return graph
}

// GetPaths returns the current paths.
func (g *Graph) GetPaths() *Paths { return g.paths.Load() }

// SetPaths advances the graph to an extension of its paths. The source must not show the extension earlier.
func (g *Graph) SetPaths(paths *Paths) { g.paths.Store(paths) }

// WatchReads returns a function that fails if any read of the source has failed since this call.
func (g *Graph) WatchReads() (checkReads func() error) {
	previous := g.lastFailure.Load()
	return func() error {
		if last := g.lastFailure.Load(); last != previous {
			return fmt.Errorf("reading the epoch records: %w", *last)
		}
		return nil
	}
}

func (g *Graph) recordFailure(err error) {
	if err != nil {
		g.lastFailure.Store(new(err))
	}
}

// FindRecord returns the record of epoch, or nil. The caller must not modify it.
func (g *Graph) FindRecord(epoch Epoch) *LocatedRecord {
	paths := g.GetPaths()
	if record := paths.FindLastRecord(epoch); record != nil {
		return record
	} else if epoch == 0 || paths.count == 0 {
		return nil
	}
	record, err := g.source.FindRecord(epoch)
	g.recordFailure(err)
	return record
}

// GetRecord returns the record of epoch, if any of its commits is in the set.
func (g *Graph) GetRecord(epoch Epoch) (EpochRecord, bool) {
	if record := g.FindRecord(epoch); record != nil {
		return record.EpochRecord, true
	}
	return EpochRecord{}, false
}

// ListRecords returns every record, in no particular order. It reads all epochs, so it is for repairs and tests.
func (g *Graph) ListRecords() (records []EpochRecord) {
	g.recordFailure(g.source.ScanRecords(func(record LocatedRecord) { records = append(records, record.EpochRecord) }))
	return records
}

// ListTipRecords returns the records of the version vector's epochs, as of one instant, ordered by epoch.
func (g *Graph) ListTipRecords() (records []EpochRecord) {
	for path := range g.GetPaths().IterateTips() {
		records = append(records, path.Last.EpochRecord)
	}
	return records
}

// Covers reports whether dot is in the set.
func (g *Graph) Covers(dot Dot) bool {
	record, _ := g.GetRecord(dot.Epoch)
	return dot.Sequence <= record.Last
}

// GetVector returns the version vector of the set.
func (g *Graph) GetVector() Vector { return g.GetPaths().GetVector() }

// PathRange is consecutive commits of one epoch on one path.
type PathRange struct {
	Range
	Path PathID
	End  uint64 // the position of commit Last
	// Hash is the abbreviated hash of the epoch's last commit on the path.
	Hash Hash
}

// scanPath visits, in order, the commits of a path after position low and through position high.
func (g *Graph) scanPath(id PathID, low, high uint64, visit func(PathRange)) {
	visitEpoch := func(last Dot, hash Hash, end uint64) {
		if through := min(end, high); through > low {
			commits := Range{last.Epoch, last.Sequence - min(last.Sequence, end-low) + 1, last.Sequence - (end - through)}
			visit(PathRange{commits, id, through, hash})
			low = through
		}
	}
	path := g.GetPaths().Get(id)
	if beforeLast := min(high, path.Length-min(path.Length, path.Last.Last)); low < beforeLast {
		err := g.source.ScanPath(id, low, func(block PathBlock) bool {
			end := block.End
			for last := range block.Epochs.Iterate() {
				end -= last.Sequence // wraps around, until the next loop, on a path that starts inside an epoch
			}
			for last, hash := range block.Epochs.Iterate() {
				end += last.Sequence
				visitEpoch(last, hash, end)
			}
			return low < beforeLast
		})
		if err != nil || low < beforeLast {
			g.recordFailure(cmp.Or(err, fmt.Errorf("path %d has no epoch at position %d", id, low+1)))
			return
		}
	}
	visitEpoch(path.Last.GetTip(), path.Last.Hash.Abbreviate(), path.Length)
}

// findCommit returns the commit at a position of a path.
func (g *Graph) findCommit(id PathID, position uint64) (dot Dot) {
	g.scanPath(id, position-1, position, func(found PathRange) { dot = Dot{found.Epoch, found.Last} })
	return dot
}

// CoversAll reports whether the graph has each of dots.
func (g *Graph) CoversAll(dots []Dot) bool {
	return !slices.ContainsFunc(dots, func(dot Dot) bool { return !g.Covers(dot) })
}
