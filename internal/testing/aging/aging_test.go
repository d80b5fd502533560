package aging

import (
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/storage/store/storetest"
)

func TestFirstCopyGrowsByAtMost12BytesForEachPrunedEpoch(t *testing.T) {
	const memberCount, addedCount = 10, 50_000
	measureFirstCopy := func(epochCount int) (byteCount int) {
		server, laptop := storetest.NewNode(t, "server"), storetest.NewNode(t, "laptop")
		server.ChangeSchema("CREATE TABLE notes (id INT PRIMARY KEY)")
		require.NoError(t, AddPrunedEpochs(t.Context(), server.Store, Options{MemberCount: memberCount, EpochCount: epochCount}))
		for _, chunk := range server.ExportSnapshot(nil) {
			byteCount += len(chunk)
		}
		laptop.PullSnapshot(server)
		laptop.CutPower()
		storetest.RequireConverged(server, laptop)
		require.Len(t, laptop.GetCoverage(), epochCount+1)
		require.Equal(t, server.GetCoverage(), laptop.GetCoverage())
		return byteCount
	}
	require.LessOrEqual(t, measureFirstCopy(memberCount+addedCount)-measureFirstCopy(memberCount), 12*addedCount)
}
