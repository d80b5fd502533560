package peer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"meshdb/internal/model/commit"
	"meshdb/internal/sync/membership"
	"meshdb/internal/sync/transport"
)

func TestInterruptedSyncStaysMarkedWithItsProgress(t *testing.T) {
	t.Parallel()
	server := createFounder(t, "server")
	laptop := server.addMember("laptop")
	joined := laptop.network.GetSyncStatus()
	require.Equal(t, StateOffline, joined.State)
	require.NotZero(t, joined.CompleteAsOf)

	server.writeNote(400_000)
	laptop.writeNotes(2)
	proxy := startProxy(t, server.address)
	proxy.pauseAfterBytes.Store(300_000)
	laptop.start(Options{Peers: []string{proxy.address}})
	waitUntil(t, "progress", func() bool { return laptop.network.GetSyncStatus().Receiving.DoneBytes > 250_000 })
	laptop.start(Options{})
	status := laptop.network.GetSyncStatus()
	require.Equal(t, StateInterrupted, status.State)
	require.EqualValues(t, 1, status.Receiving.RemainingCommits)
	require.InEpsilon(t, 400_000, status.Receiving.TotalBytes, 0.15)
	require.True(t, joined.CompleteAsOf.Equal(status.CompleteAsOf))

	laptop.start(Options{Peers: []string{server.address}})
	waitUntil(t, "complete", func() bool { return laptop.network.GetSyncStatus().State == StateComplete })
	requireConverged(server, laptop)
	require.True(t, laptop.network.GetSyncStatus().CompleteAsOf.After(joined.CompleteAsOf))
}

func TestRevokedNodeSaysWhyItCannotSync(t *testing.T) {
	t.Parallel()
	server := createFounder(t, "server")
	laptop := server.addMember("laptop")
	_, err := server.network.Revoke(t.Context(), "laptop", "root")
	require.NoError(t, err)
	require.ErrorIs(t, laptop.trySync(server.address), membership.ErrRefused)
	laptop.start(Options{})
	require.Equal(t, ProblemRevoked, laptop.network.GetSyncStatus().Problem.Code)
	require.Nil(t, server.network.GetSyncStatus().Problem)
}

func TestBothNodesNameTheOneToUpgrade(t *testing.T) {
	t.Parallel()
	server := createFounder(t, "server")
	laptop := server.addMember("laptop")
	written := laptop.writeNote(8)
	for _, test := range []struct {
		version         uint64
		code, olderName string
	}{{commit.OldestClusterVersion - 1, ProblemUpgradeThisNode, "laptop"}, {commit.LatestClusterVersion + 1, ProblemUpgradePeer, "server"}} {
		var err error
		identity := laptop.network.identity
		laptop.network.tlsConfig, err = transport.NewTLSConfigWithVersions(identity.GetPrivateKey(), identity.GetChain(), transport.Versions{Oldest: test.version, Latest: test.version})
		require.NoError(t, err)
		require.ErrorContains(t, laptop.trySync(server.address), "upgrade meshdb on "+test.olderName)
		server.waitForLog("upgrade meshdb on " + test.olderName)
		require.Equal(t, test.code, laptop.network.GetSyncStatus().Problem.Code)
	}
	require.False(t, server.GetGraph().Covers(written))
}

func TestServerListsTheContactsOfAnotherClinic(t *testing.T) {
	t.Parallel()
	north := createFounder(t, "north")
	south, east := north.addMember("south"), north.addMember("east")
	laptop := north.addMember("laptop")
	south.clockOffset.Store(int64(720 * time.Hour))
	south.start(Options{Peers: []string{north.address}})
	east.start(Options{Peers: []string{north.address}})
	laptop.start(Options{Peers: []string{south.address}, Version: "v7"})
	waitForConvergence(north, south, east, laptop)
	commitSet := east.getCommitSet()
	getLaptop := func() Member {
		members, err := east.network.ListMembers()
		require.NoError(t, err)
		return members[1]
	}
	waitUntil(t, "the laptop's version", func() bool { return getLaptop().Version == "v7" })
	require.Equal(t, commitSet, east.getCommitSet())

	laptop.stop()
	stoppedAt := time.Now()
	north.writeNotes(3)
	waitUntil(t, "the laptop's lag", func() bool { return getLaptop().CommitsBehind == 3 })
	waitForConvergence(north, south, east)
	waitUntil(t, "the end of the contact", func() bool { return getLaptop().CommitsBehind == 3 })
	east.start(Options{})
	listed := getLaptop()
	require.WithinDuration(t, stoppedAt, listed.LastContact, testTimeout)
	require.Equal(t, Member{Name: "laptop", LastContact: listed.LastContact, LastContactWith: "south", CommitsBehind: 3, Version: "v7"}, listed)
}

func TestSyncWithAnotherPeerKeepsTheMarkOfAnInterruptedDownload(t *testing.T) {
	t.Parallel()
	for name, finishDownload := range map[string]func(server, laptop, colleague *testNode){
		"same peer": func(server, laptop, _ *testNode) { laptop.syncWith(server) },
		"other peer": func(server, laptop, colleague *testNode) {
			colleague.syncWith(server)
			laptop.syncWith(colleague)
		},
	} {
		server := createFounder(t, "server")
		laptop, colleague, proxy := server.addMember("laptop"), server.addMember("colleague"), startProxy(t, server.address)
		laptop.syncWith(server)
		completeAsOf := laptop.network.GetSyncStatus().CompleteAsOf
		server.writeNote(400_000)
		proxy.cutAfterBytes.Store(50_000)
		require.Error(t, laptop.trySync(proxy.address))
		for range 2 {
			laptop.syncWith(colleague)
			status := laptop.network.GetSyncStatus()
			require.Equal(t, StateInterrupted, status.State, name)
			require.EqualValues(t, 1, status.Receiving.RemainingCommits, name)
			require.True(t, completeAsOf.Equal(status.CompleteAsOf), name)
			laptop.start(Options{})
		}
		finishDownload(server, laptop, colleague)
		require.Equal(t, StateOffline, laptop.network.GetSyncStatus().State, name)
		require.True(t, laptop.network.GetSyncStatus().CompleteAsOf.After(completeAsOf), name)
	}
}
