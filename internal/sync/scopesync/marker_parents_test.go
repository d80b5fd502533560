package scopesync_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"meshdb/internal/model/merge"
	"meshdb/internal/storage/derive"
	"meshdb/internal/sync/scopesync/scopetest"
)

// countMarkerMarks returns the number of deletions of visits on node, and that of their marks which name a last parent.
func countMarkerMarks(t *testing.T, node *scopetest.Node) (deletionCount, markCount int) {
	view := node.AcquireView()
	defer view.Release()
	for _, table := range derive.ListReplicatedTables(view.GetCatalog()) {
		require.NoError(t, view.ScanRows(table.ID, func(_ []byte, record *merge.Record) error {
			for _, version := range record.GetPresence() {
				if table.Name == "visits" && version.IsDeletion() {
					markCount += len(version.Marks.GetList())
					version.SetLastParents(nil)
					deletionCount, markCount = deletionCount+1, markCount-len(version.Marks.GetList())
				}
			}
			return nil
		}))
	}
	return deletionCount, markCount
}

func TestDownloadOmitsLastParentsOfMarkers(t *testing.T) {
	server, laptop := newClinic(t)
	laptop.Run("DELETE FROM visits WHERE id = 10")
	server.Run("UPDATE visits SET patient = 2 WHERE id = 10;\nDELETE FROM visits")
	laptop.Sync(server)
	require.NoError(t, server.Confirm(server.GetCoverage()))
	server.CollectAll()
	_, markCount := countMarkerMarks(t, server)
	assert.Equal(t, 6, markCount, "each of three markers names a patient and a drug")
	laptop.Sync(server)
	for _, scoped := range []*scopetest.Node{laptop, scopetest.NewLaptop(server, "second", "north")} {
		deletionCount, markCount := countMarkerMarks(t, scoped)
		assert.Equal(t, [2]int{2, 0}, [2]int{deletionCount, markCount})
	}
}
