package causal

import "slices"

// Vector is a version vector: the sorted tips of the epoch trees, one per node plus one per fork.
// It is meaningful only together with the ancestry of its epochs; see Graph.Expand.
type Vector []Dot

// Coverage is a set of commits in a few epochs: for each, the last sequence number in the set. A set that can span a cluster's
// history is a CommitSet.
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
	Hash      Hash   // chain hash of commit Last, which can be abbreviated if a later epoch continues it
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

// Records holds epoch records that need not be causally closed, such as those that are readable in a damaged store.
type Records map[Epoch]EpochRecord

// Expand returns the commits of vector and their predecessors. A path ends early at an epoch without a record.
func (r Records) Expand(vector Vector) Coverage {
	coverage := make(Coverage, len(vector))
	for _, dot := range vector {
		for !dot.IsZero() {
			_, visited := coverage[dot.Epoch]
			coverage.Add(dot)
			if visited {
				break
			}
			dot = r[dot.Epoch].Continues
		}
	}
	return coverage
}

// GetVector returns the last commit of each epoch, unless another epoch continues it.
func (r Records) GetVector() Vector {
	vector, isContinued := Vector{}, map[Dot]bool{}
	for _, record := range r {
		isContinued[record.Continues] = true
	}
	for _, record := range r {
		if !isContinued[record.GetTip()] {
			vector = append(vector, record.GetTip())
		}
	}
	slices.SortFunc(vector, Dot.Compare)
	return vector
}
