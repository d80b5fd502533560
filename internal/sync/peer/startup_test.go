package peer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"meshdb/internal/model/causal"
	"meshdb/internal/sync/readiness"
)

func TestRestoredNodeIsNotReadyUntilItHasItsCommits(t *testing.T) {
	t.Parallel()
	for _, writerName := range []string{"server", "laptop"} {
		t.Run("commits of "+writerName, func(t *testing.T) {
			t.Parallel()
			server := createFounder(t, "server")
			laptop := server.addMember("laptop")
			backup := laptop.CopyDisk()
			lost := map[string]*testNode{"server": server, "laptop": laptop}[writerName].writeNote(200_000)
			laptop.syncWith(server)
			laptop.stop()
			laptop.Restore(backup)

			proxy := startProxy(t, server.address)
			proxy.pauseAfterBytes.Store(50_000)
			laptop.start(Options{Peers: []string{proxy.address}})
			laptop.waitForLog("has lost commits")
			require.False(t, laptop.isReady())
			proxy.pauseAfterBytes.Store(0)
			waitUntil(t, "ready", laptop.isReady)
			require.True(t, laptop.GetGraph().Covers(lost))
		})
	}
}

func TestNodeThatIsOnlyBehindOrOfflineIsReady(t *testing.T) {
	t.Parallel()
	server := createFounder(t, "server")
	laptop := server.addMember("laptop")
	server.writeNote(200_000)
	proxy := startProxy(t, server.address)
	for _, pauseAfterBytes := range []int64{50_000, 1} {
		proxy.pauseAfterBytes.Store(pauseAfterBytes)
		laptop.start(Options{Peers: []string{proxy.address}})
		waitUntil(t, "ready", laptop.isReady)
		require.NotContains(t, laptop.log.String(), "has lost commits")
	}
}

func TestRestoredNodeThatDialsNobodyWaitsForItsPeers(t *testing.T) {
	t.Parallel()
	server := createFounder(t, "server")
	laptop := server.addMember("laptop")
	laptop.start(Options{Peers: []string{server.address}})
	laptop.writeNote(8)
	waitForConvergence(server, laptop)
	server.stop()
	backup := server.CopyDisk()
	lost := server.writeNote(8)
	laptop.CatchUp(server.Node)
	laptop.stop()

	server.Restore(backup)
	startedAt := time.Now()
	server.start(Options{})
	laptop.start(Options{Peers: []string{server.address}})
	waitUntil(t, "ready", server.isReady)
	require.True(t, server.GetGraph().Covers(lost) || time.Since(startedAt) >= startupConnectTimeout)

	laptop.stop()
	server.start(Options{})
	waitUntil(t, "ready with no peer in reach", server.isReady)
}

// restoreOldDisk returns a stopped laptop that lacks a commit that it had confirmed to the server.
func restoreOldDisk(t *testing.T) (server, laptop *testNode, lost causal.Dot) {
	server = createFounder(t, "server")
	laptop = server.addMember("laptop")
	backup := laptop.CopyDisk()
	lost = server.writeNote(200_000)
	laptop.syncWith(server)
	laptop.stop()
	laptop.Restore(backup)
	return server, laptop, lost
}

func TestOldDiskWaitsForAPeerThatAnswersLate(t *testing.T) {
	t.Parallel()
	server, laptop, lost := restoreOldDisk(t)
	proxy := startProxy(t, server.address)
	proxy.cutConnectionCount.Store(1)
	proxy.pauseAfterBytes.Store(1)
	laptop.start(Options{Peers: []string{proxy.address}})
	require.Never(t, laptop.isReady, startupConnectTimeout+time.Second, pollInterval)
	proxy.pauseAfterBytes.Store(0)
	waitUntil(t, "ready", laptop.isReady)
	require.True(t, laptop.GetGraph().Covers(lost))
}

func TestLossOutlastsItsLinkAndTheProcess(t *testing.T) {
	t.Parallel()
	for _, isAccepted := range []bool{false, true} {
		server, laptop, lost := restoreOldDisk(t)
		laptop.start(Options{})
		waitUntil(t, "ready with no peer in reach", laptop.isReady)
		proxy := startProxy(t, server.address)
		proxy.cutAfterBytes.Store(50_000)
		require.Error(t, laptop.trySync(proxy.address))
		require.ErrorContains(t, laptop.network.CheckReady(readiness.StoreCondition{}), "server holds commits that this node once had")

		crashed := laptop.CopyDisk()
		laptop.stop()
		laptop.Restore(crashed)
		laptop.start(Options{})
		laptop.network.WaitUntilReady(laptop.getContext())
		require.Equal(t, []causal.Dot{lost}, laptop.network.GetLoss().Commits)
		if isAccepted {
			_, err := laptop.network.AcceptLoss()
			require.NoError(t, err)
		} else {
			server.syncWith(laptop)
		}
		require.NoError(t, laptop.network.CheckReady(readiness.StoreCondition{}))
		laptop.start(Options{})
		require.Nil(t, laptop.network.GetLoss())
	}
}

func TestRecordedLossEndsOnlyByALaterSync(t *testing.T) {
	t.Parallel()
	server := createFounder(t, "server")
	laptop := server.addMember("laptop")
	laptop.stop()
	require.NoError(t, readiness.RecordLostCommits(laptop.Store, "a file is damaged"))
	laptop.start(Options{})
	require.ErrorContains(t, laptop.network.CheckReady(readiness.StoreCondition{}), "a file is damaged")
	laptop.syncWith(server)
	require.Nil(t, laptop.network.GetLoss())
}
