package peer

import (
	"testing"

	"meshdb/internal/sync/membership"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestLargeCommitResumesInAnotherProcess(t *testing.T) {
	t.Parallel()
	server := createFounder(t, "server")
	laptop, proxy := server.addMember("laptop"), startProxy(t, server.address)
	server.writeNote(1_000_000)
	proxy.cutAfterBytes.Store(400_000)
	for runCount := 1; laptop.trySync(proxy.address) != nil; runCount++ {
		require.Less(t, runCount, 8)
		laptop.start(Options{})
	}
	requireConverged(server, laptop)
	laptop.stop()
	names, err := laptop.Disk.List(laptop.network.getPartialItemPath(""))
	require.NoError(t, err)
	require.Empty(t, names)
}

func TestCutSyncWithoutAListenerStoresWhatHasArrived(t *testing.T) {
	t.Parallel()
	server := createFounder(t, "server")
	laptop, proxy := server.addMember("laptop"), startProxy(t, server.address)
	first := server.writeNote(2_200_000)
	server.writeNote(2_200_000)
	laptop.stop()
	identity, err := membership.LoadIdentity(vfs.Default, laptop.directory)
	require.NoError(t, err)
	laptop.network, err = Start(Options{Store: laptop.Store, Identity: identity})
	require.NoError(t, err)
	proxy.cutAfterBytes.Store(3_300_000)
	proxy.closesGracefully.Store(true)
	require.Error(t, laptop.trySync(proxy.address))
	laptop.stop()
	require.True(t, laptop.GetGraph().Covers(first))
}
