package store

import (
	"context"
	"math"

	"meshdb/internal/model/commit"
	"meshdb/internal/storage/kv"
)

// SelectWorkingSet makes a server keep the records in memory that listKeys visits, as far as they fit; see kv.RowSelector.
func (s *Store) SelectWorkingSet(listKeys func(ctx context.Context, visit func(table commit.TableID, birthKey []byte) (needsMore bool)) error) {
	s.database.SetRowSelector(func(ctx context.Context, visit func(kv.Space, []byte) bool) error {
		return listKeys(ctx, func(table commit.TableID, birthKey []byte) bool { return visit(kv.GetRowSpace(table), birthKey) })
	})
}

// countWorkingSetChanges follows a write of the scope index, whose entries are the list of SelectWorkingSet.
func (s *Store) countWorkingSetChanges(cleared []kv.Space, writes kv.Layer) {
	for target, runs := range writes {
		if target.Kind == kv.KindScopeEntry {
			entryCount, _ := kv.Layer{target: runs}.Measure()
			s.database.CountSelectionChanges(entryCount)
		}
	}
	if len(cleared) > 0 {
		s.database.CountSelectionChanges(math.MaxInt32)
	}
}

// MaintainLookupCaches completes and saves the key filter and the working set, for a store with DisableBackgroundWork.
func (s *Store) MaintainLookupCaches(ctx context.Context) error {
	return s.database.MaintainLookupCaches(ctx)
}
