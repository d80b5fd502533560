package scopesync_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"meshdb/internal/sync/scopesync/scopetest"
)

func TestDownloadIsSharedOnlyWithNodesThatNeedMostOfIt(t *testing.T) {
	server, oldest := newClinic(t)
	server.Run("UPDATE patients SET clinic = 3 - clinic")
	older := scopetest.NewLaptop(server, "older", "north")
	server.Run(`INSERT INTO drugs WITH RECURSIVE n (id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM n WHERE id < 70)
		SELECT 100 * high.id + low.id, '' FROM n high, n low`)
	recent := scopetest.NewLaptop(server, "recent", "north")
	server.Run("UPDATE drugs SET name = 'latest' WHERE id = 1")

	laptops, recordCounts := []*scopetest.Node{oldest, older, recent}, []int{}
	downloads := make([][]byte, len(laptops))
	for index, laptop := range laptops {
		request := laptop.NewRequest()
		request.MinCommitCount = 1
		var err error
		downloads[index], err = server.Export(request)
		require.NoError(t, err)
	}
	for index, laptop := range laptops {
		result, err := laptop.Install(downloads[index])
		require.NoError(t, err)
		laptop.RequireScopeOf(server)
		recordCounts = append(recordCounts, result.RecordCount)
	}
	// 4,901 drugs, and the three rows of the transferred patient, which only oldest lacks.
	assert.Equal(t, []int{4904, 4904, 1}, recordCounts)
}

func TestDownloadIsSharedWithSlightlyOlderCursorOfEarlierProcess(t *testing.T) {
	server, older := newClinic(t)
	server.Run("UPDATE drugs SET name = 'earlier' WHERE id = 1")
	newer := scopetest.NewLaptop(server, "newer", "north")
	server.Run(`INSERT INTO drugs WITH RECURSIVE n (id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM n WHERE id < 70)
		SELECT 100 * high.id + low.id, '' FROM n high, n low`)
	server.CutPower()

	var recordCounts []int
	for index, laptop := range []*scopetest.Node{newer, older} {
		request := laptop.NewRequest()
		request.AcceptsParts = true
		download, err := server.Export(request)
		require.NoError(t, err)
		result, err := laptop.Install(download)
		require.NoError(t, err)
		laptop.RequireScopeOf(server)
		if recordCounts = append(recordCounts, result.RecordCount); index == 0 {
			server.Run("INSERT INTO drugs VALUES (99999, 'after the shared view')")
		}
	}
	// The first download has the earlier change, which only older lacks. The second adds a part with one record.
	assert.Equal(t, []int{4901, 4902}, recordCounts)
}
