package peer

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWrongClockIsReportedUntilItIsCorrected(t *testing.T) {
	t.Parallel()
	const offset = 48 * time.Hour
	server := createFounder(t, "server")
	server.start(Options{AdvertisedAddress: "self"})
	laptop := server.addMember("laptop")
	laptop.start(Options{Peers: []string{server.address}})
	waitUntil(t, "a link", func() bool { return laptop.network.GetSyncStatus().State == StateComplete })
	require.Equal(t, ClockStatus{OffsetMembers: []string{}}, laptop.network.GetClockStatus())

	laptop.clockOffset.Store(int64(offset))
	laptop.writeNote(8)
	waitUntil(t, "both reports", func() bool {
		return laptop.network.GetClockStatus().OffsetSeconds != 0 && slices.Equal(server.network.GetClockStatus().OffsetMembers, []string{"laptop"})
	})
	waitForConvergence(server, laptop)
	require.InDelta(t, offset.Seconds(), laptop.network.GetClockStatus().OffsetSeconds, maxClockError.Seconds())
	require.Zero(t, server.network.GetClockStatus().OffsetSeconds)
	require.InDelta(t, offset.Seconds(), server.network.GetClockStatus().LeadSeconds, time.Hour.Seconds())
	members, err := server.network.ListMembers()
	require.NoError(t, err)
	require.InDelta(t, offset.Seconds(), members[0].ClockOffsetSeconds, maxClockError.Seconds())

	laptop.clockOffset.Store(0)
	laptop.writeNote(8)
	waitUntil(t, "the end of both reports", func() bool {
		return laptop.network.GetClockStatus().OffsetSeconds == 0 && len(server.network.GetClockStatus().OffsetMembers) == 0
	})
}
