package store

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/storage/derive"
)

type TombstonePins = tombstonePins

// UpdateForTest updates the pins, and requires that only the first call needs a scan. It counts the conflicts since the last call.
func (p *tombstonePins) UpdateForTest(t *testing.T, source *Store) (openedCount int, rows map[derive.RowID]bool) {
	view := source.AcquireView()
	defer view.Release()
	if p.conflictLog != nil {
		isComplete, err := view.scanOpenedConflicts(p.conflictLog, func(Conflict) error { openedCount++; return nil })
		require.NoError(t, err)
		require.True(t, isComplete && p.catalog == view.GetCatalog())
	}
	require.NoError(t, p.update(t.Context(), view))
	return openedCount, maps.Clone(p.rows)
}
