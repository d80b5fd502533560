package store

import (
	"sync/atomic"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/commitlog"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/epochstore"
	"meshdb/internal/storage/kv"
)

// View is a snapshot of the durable state after a causally closed set of whole commits. It is safe for
// concurrent use, and must be released.
type View struct {
	commitlog.Reader
	Store          *Store
	state          derive.State
	summary        summary
	referenceCount atomic.Int64
	superseded     chan struct{}
	conflictLog    *conflictLogEntry
	// number is higher for a later view of the store.
	number uint64
	// writeCount is recentWrites.count after the view's last write.
	writeCount uint64
	// isDetached is true for the view of BeginDetached, which has no rows.
	isDetached bool
}

// AcquireView returns the latest view.
func (s *Store) AcquireView() *View {
	s.viewMutex.Lock()
	defer s.viewMutex.Unlock()
	return s.view.Retain()
}

// Retain adds a reference to the view, which needs its own Release.
func (v *View) Retain() *View {
	v.referenceCount.Add(1)
	return v
}

// retainIfOpen is Retain for a caller that holds no reference. It returns false if the last one has been released.
func (v *View) retainIfOpen() bool {
	for count := v.referenceCount.Load(); count > 0; count = v.referenceCount.Load() {
		if v.referenceCount.CompareAndSwap(count, count+1) {
			return true
		}
	}
	return false
}

// Release drops a reference to the view.
func (v *View) Release() {
	if v.referenceCount.Add(-1) == 0 {
		if err := v.state.Snapshot.Close(); err != nil {
			v.Store.options.Logger.Error("closing a snapshot failed", "error", err)
		}
		v.Store.openViewMutex.Lock()
		delete(v.Store.openViewSet, v)
		v.Store.openViewMutex.Unlock()
		v.Store.openViews.Done()
	}
}

// newView returns a view of Pebble's contents, with one reference. The caller holds the write lock, and after
// has the matching catalog and counts.
func (s *Store) newView(after derive.State, newSummary summary) *View {
	s.openViews.Add(1)
	s.observeClock(newSummary.clock)
	if s.conflictLog == nil {
		s.conflictLog = new(conflictLogEntry)
	}
	view := &View{
		Store:       s,
		state:       derive.State{State: kv.State{Snapshot: s.database.NewCheckedSnapshot()}, Catalog: after.Catalog, Counts: after.Counts},
		summary:     newSummary,
		superseded:  make(chan struct{}),
		conflictLog: s.conflictLog,
		writeCount:  s.recentWrites.count,
	}
	if view.state.IsScoped = s.options.IsScoped || newSummary.scope != nil; view.state.IsScoped {
		view.state.IsInTail = view.IsInTail
	}
	view.state.ReportLazyValue = s.reportLazyValue
	view.Reader = s.log.NewReader(view.state.State, newSummary.gaps)
	s.openViewMutex.Lock()
	defer s.openViewMutex.Unlock()
	if s.openViewSet == nil {
		s.openViewSet = map[*View]struct{}{}
	}
	s.lastViewNumber++
	view.number, s.openViewSet[view] = s.lastViewNumber, struct{}{}
	return view.Retain()
}

// GetSuperseded returns a channel that is closed when a newer view exists. It stays valid after Release.
func (v *View) GetSuperseded() <-chan struct{} { return v.superseded }

// GetCatalog returns the schema.
func (v *View) GetCatalog() *schema.Catalog { return v.state.Catalog }

// GetCommitCount returns the number of applied commits, pruned or not.
func (v *View) GetCommitCount() uint64 {
	if base := v.summary.scope; base != nil {
		return v.summary.commitCount + base.outsideCommitCount
	}
	return v.summary.commitCount
}

// GetCommitSet returns a digest that is equal exactly when two nodes have applied the same commits.
func (v *View) GetCommitSet() causal.Hash { return v.summary.getCommitSet() }

func (s *summary) getCommitSet() causal.Hash {
	if s.scope != nil {
		return s.commitSet.Xor(s.scope.digestOffset)
	}
	return s.commitSet
}

// GetHeads returns the sorted commits that no applied commit depends on. The caller must not modify them.
func (v *View) GetHeads() []causal.Dot { return v.summary.heads }

// GetNodeName returns the name of the node that wrote an applied commit, pruned or not.
func (v *View) GetNodeName(dot causal.Dot) string {
	record, isKnown := v.Store.graph.GetRecord(dot.Epoch)
	if !isKnown {
		return v.findOutsideEpoch(dot.Epoch).node
	}
	return record.Node
}

// GetTableCounts returns the sizes of one table.
func (v *View) GetTableCounts(table commit.TableID) TableCounts { return v.state.Counts[table] }

// GetTotalCounts returns the sizes of all replicated tables together. Conflicts includes those of the catalog.
func (v *View) GetTotalCounts() TableCounts {
	total := TableCounts{Conflicts: int64(len(v.state.Catalog.Conflicts))}
	for tableID, counts := range v.state.Counts {
		if v.state.Catalog.Tables[tableID].Drop != nil {
			counts.Rows = 0
		}
		if !v.isLocalTable(tableID) {
			total.Add(counts)
		}
	}
	return total
}

// GetState returns the view's keys, catalog and counts. It is valid while the view is held.
func (v *View) GetState() derive.State { return v.state }

// GetClock returns the highest clock of the applied commits.
func (v *View) GetClock() causal.Clock { return v.summary.clock }

// GetVector returns the version vector of the view's commits. The store's graph can have later ones.
func (v *View) GetVector() causal.Vector { return v.summary.paths.GetVector() }

// GetPaths returns the paths of the view's commits.
func (v *View) GetPaths() *causal.Paths { return v.summary.paths }

// SelectExpired returns commits that the view's log does not hold, as a set of the store's graph. It omits few such commits.
func (v *View) SelectExpired() *causal.CommitSet { return v.Store.graph.SelectExpired(v.summary.paths) }

// SelectCommits returns the view's commits, as a set of the store's graph.
func (v *View) SelectCommits() *causal.CommitSet { return v.Store.graph.SelectPaths(v.summary.paths) }

// NewGraph returns a graph with the records as the view has them. It caches none, and is valid while the view is held.
func (v *View) NewGraph() *causal.Graph {
	return causal.NewGraph(v.summary.paths, epochstore.Reader{State: v.state.State})
}

// IsEmpty reports whether the store has no commit. The graph of a scoped node can be empty although its base is not.
func (s *Store) IsEmpty() bool {
	view := s.AcquireView()
	defer view.Release()
	return view.GetCommitCount() == 0
}
