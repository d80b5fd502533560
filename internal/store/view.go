package store

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync/atomic"

	"meshdb/internal/causal"
	"meshdb/internal/commit"
	"meshdb/internal/merge"
	"meshdb/internal/schema"
)

// View is a snapshot of the durable state after a causally closed set of whole commits. It is safe for
// concurrent use, and must be released.
type View struct {
	store          *Store
	state          state
	summary        summary
	referenceCount atomic.Int64
	superseded     chan struct{}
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

// Release drops a reference to the view.
func (v *View) Release() {
	if v.referenceCount.Add(-1) == 0 {
		if err := v.state.snapshot.Close(); err != nil {
			v.store.options.Logger.Error("closing a snapshot failed", "error", err)
		}
		v.store.openViews.Done()
	}
}

// publishLocked makes the durable contents of Pebble visible. The caller holds the write lock, and after
// has the matching catalog and counts. The graph changes in the same critical section, so that a view
// acquired after reading the graph holds all of the graph's commits, and the reverse.
func (s *Store) publishLocked(after state, newSummary summary, records map[causal.Epoch]causal.EpochRecord, local *localGroup) {
	view := &View{
		store:      s,
		state:      state{snapshot: s.database.NewSnapshot(), catalog: after.catalog, counts: after.counts},
		summary:    newSummary,
		superseded: make(chan struct{}),
	}
	s.openViews.Add(1)
	s.observeClock(newSummary.clock)

	s.viewMutex.Lock()
	previous := s.view
	s.view = view.Retain()
	s.graph.Update(maps.Values(records))
	if local != nil && s.isMerging {
		s.concurrentGroups = append(s.concurrentGroups, local)
	}
	s.viewMutex.Unlock()

	if previous != nil {
		close(previous.superseded)
		previous.Release()
	}
}

// refreshView publishes the same commit set again, so that readers see a reorganized log.
func (s *Store) refreshView(ctx context.Context) error {
	if err := s.writeLock.acquire(ctx); err != nil {
		return err
	}
	defer s.writeLock.release()
	s.publishLocked(s.view.state, s.view.summary, nil, nil)
	return nil
}

// GetSuperseded returns a channel that is closed when a newer view exists. It stays valid after Release.
func (v *View) GetSuperseded() <-chan struct{} { return v.superseded }

// GetCatalog returns the schema.
func (v *View) GetCatalog() *schema.Catalog { return v.state.catalog }

// GetCommitCount returns the number of applied commits, pruned or not.
func (v *View) GetCommitCount() uint64 { return v.summary.commitCount }

// GetCommitSet returns a digest that is equal exactly when two nodes have applied the same commits.
func (v *View) GetCommitSet() causal.Hash { return v.summary.commitSet }

// GetHeads returns the sorted commits that no applied commit depends on. The caller must not modify them.
func (v *View) GetHeads() []causal.Dot { return v.summary.heads }

// GetTableCounts returns the sizes of one table.
func (v *View) GetTableCounts(table commit.TableID) TableCounts { return v.state.counts[table] }

// GetTotalCounts returns the sizes of all tables together. Conflicts includes those of the catalog.
func (v *View) GetTotalCounts() TableCounts {
	total := TableCounts{Conflicts: int64(len(v.state.catalog.Conflicts))}
	for tableID, counts := range v.state.counts {
		if v.state.catalog.Tables[tableID].Drop != nil {
			counts.Rows = 0
		}
		total.add(counts)
	}
	return total
}

// ListTables returns every table of catalog, dropped ones included, ordered by ID.
func ListTables(catalog *schema.Catalog) []*schema.Table {
	return slices.SortedFunc(maps.Values(catalog.Tables), func(left, right *schema.Table) int { return cmp.Compare(left.ID, right.ID) })
}

// RowReader reads the versions and history of rows of one table. Reads in ascending key order are the
// fastest. It is not safe for concurrent use, and must be closed.
type RowReader struct {
	view  *View
	table commit.TableID
	rows  *pebbleCursor
	row   merge.Row
}

// NewRowReader returns a reader of a table's rows, shown or not.
func (v *View) NewRowReader(table commit.TableID) *RowReader {
	return &RowReader{view: v, table: table, rows: newPebbleCursor(v.state.snapshot, getRowSpace(table))}
}

// GetRow returns the row at key, which has no versions if it was never written. The row and its values
// are valid until the next call.
func (r *RowReader) GetRow(key []byte) (*merge.Row, error) {
	stored := r.rows.lookup(key)
	if r.rows.err != nil {
		return nil, r.rows.err
	}
	return &r.row, markCorrupt(r.row.Decode(stored))
}

// GetHistory returns the retained supersessions of row, which is at key, in no particular order.
func (r *RowReader) GetHistory(key []byte, row *merge.Row) ([]merge.Supersession, error) {
	return loadHistory(r.view.state, r.table, key, row)
}

func loadHistory(source state, table commit.TableID, key []byte, row *merge.Row) (_ []merge.Supersession, err error) {
	var encoded []byte
	if row.History.HasArchive {
		if encoded, err = appendArchive(nil, source, table, key); err != nil {
			return nil, err
		}
	}
	records, err := merge.DecodeHistory(nil, row.History.Append(encoded))
	return records, markCorrupt(err)
}

// appendArchive appends the archived history records of the row at key.
func appendArchive(encoded []byte, source state, table commit.TableID, key []byte) ([]byte, error) {
	err := source.scanPrefix(getArchiveSpace(table), key, func(_, records []byte) error {
		encoded = append(encoded, records...)
		return nil
	})
	return encoded, err
}

// Close releases the reader.
func (r *RowReader) Close() error { return r.rows.close() }

// ScanRows calls visit for every stored row of a table, shown or not, in key order, until visit returns
// an error. Its arguments are valid during the call.
func (v *View) ScanRows(table commit.TableID, visit func(key []byte, row *merge.Row) error) error {
	var row merge.Row
	return v.state.scanPrefix(getRowSpace(table), nil, func(key, stored []byte) error {
		if err := row.Decode(stored); err != nil {
			return markCorrupt(err)
		}
		return visit(key, &row)
	})
}

// FindRows calls visit with the key of each shown row whose entry in index starts with the key
// components in prefix, until visit returns an error. The key is valid during the call.
func (v *View) FindRows(table *schema.Table, index *schema.Index, prefix []byte, visit func(rowKey []byte) error) (err error) {
	reader := indexReader{cursor: v.state.newPrefixCursor(getIndexSpace(table, index), prefix), table: table, index: index}
	defer closeCursor(reader.cursor, &err)
	for rowKey := range reader.findRows(prefix) {
		if err := visit(rowKey); err != nil {
			return err
		}
	}
	return nil
}
