package peer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/testing/bench/link"
)

func TestLaggingServerReportsItsLagInItsStatusAndNotToEveryOther(t *testing.T) {
	t.Parallel()
	north := createFounder(t, "north")
	south := north.addMember("south")
	var addresses []string
	for _, server := range []*testNode{north, south} {
		slow, err := link.Listen(server.address, link.Conditions{BitsPerSecond: 400_000})
		require.NoError(t, err)
		t.Cleanup(func() { slow.Close() })
		addresses = append(addresses, slow.GetAddress())
	}
	north.start(Options{AdvertisedAddress: addresses[0]})
	south.start(Options{AdvertisedAddress: addresses[1], Peers: addresses[:1]})
	north.writeNote(600_000)
	waitUntil(t, "a lag of 4 s", func() bool { return south.network.GetSyncStatus().LagSeconds >= 4 })
	south.network.mutex.Lock()
	report := south.network.reports.newest[reportKey{"south", "north"}]
	south.network.mutex.Unlock()
	require.Empty(t, report.Unreceived)

	waitUntil(t, "no lag", func() bool {
		return south.getCommitSet() == north.getCommitSet() && south.network.GetSyncStatus().LagSeconds == 0
	})
}
