package peer

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/model/causal"
	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
	"meshdb/internal/sync/membership"
	"meshdb/internal/sync/transport"
)

func TestSyncExchangesCommitsBothWays(t *testing.T) {
	t.Parallel()
	server := createFounder(t, "server")
	server.writeNotes(5)
	laptop := server.addMember("laptop")
	requireConverged(server, laptop)

	server.writeNotes(30)
	laptop.writeNotes(20)
	require.Len(t, laptop.ListUnconfirmed(), 1)
	traffic := laptop.syncWith(server)
	requireConverged(server, laptop)
	require.Equal(t, Traffic{BytesSent: traffic.BytesSent, BytesReceived: traffic.BytesReceived, CommitsSent: 20, CommitsReceived: 30}, traffic)
	require.Greater(t, traffic.BytesReceived, int64(30*8))
	require.Empty(t, laptop.ListUnconfirmed())
	require.Empty(t, server.ListUnconfirmed())
	require.Empty(t, laptop.network.ListLinks())

	traffic = server.syncWith(laptop)
	require.Zero(t, traffic.CommitsSent+traffic.CommitsReceived)
}

func TestSyncReportsUnusableAddresses(t *testing.T) {
	t.Parallel()
	server := createFounder(t, "server")
	require.ErrorIs(t, server.trySync(server.address), transport.ErrSelfConnection)

	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	go func() {
		if socket, err := listener.Accept(); err == nil {
			fmt.Fprint(socket, "HTTP/1.1 400 Bad Request\r\n\r\n")
			socket.Close()
		}
	}()
	require.ErrorContains(t, server.trySync(listener.Addr().String()), "TLS handshake")
}

func TestContinuousLinksRelayAndReconnect(t *testing.T) {
	t.Parallel()
	first := createFounder(t, "first")
	relay, last := first.addMember("relay"), first.addMember("last")
	relay.start(Options{Peers: []string{first.address}})
	last.start(Options{Peers: []string{relay.address}})
	first.writeNotes(20)
	last.writeNotes(20)
	last.syncWith(relay)
	waitForConvergence(first, relay, last)

	relay.stop()
	first.writeNotes(5)
	last.writeNotes(5)
	relay.Restart()
	relay.start(Options{Peers: []string{first.address}})
	waitForConvergence(first, relay, last)
}

func TestCutTransferOfOneCommitResumes(t *testing.T) {
	t.Parallel()
	server := createFounder(t, "server")
	laptop := server.addMember("laptop")
	const commitBytes = 2 << 20
	server.writeNote(commitBytes)
	proxy := startProxy(t, server.address)
	proxy.cutAfterBytes.Store(commitBytes / 4)
	before := laptop.getCommitSet()
	require.Error(t, laptop.trySync(proxy.address))
	require.Equal(t, before, laptop.getCommitSet())

	attemptCount := 2
	for ; laptop.trySync(proxy.address) != nil && attemptCount < 20; attemptCount++ {
	}
	requireConverged(server, laptop)
	require.LessOrEqual(t, attemptCount, 6)
}

func TestCutFirstCopyResumes(t *testing.T) {
	t.Parallel()
	server := createFounder(t, "server")
	for range 12 {
		server.writeNote(256 << 10)
	}
	whole := server.addMember("reference").network.GetTotals().BytesReceived
	proxy := startProxy(t, server.address)
	proxy.cutAfterBytes.Store(whole / 5)
	laptop := newTestNode(t, "laptop")
	require.NoError(t, laptop.join(server.invite(membership.InviteOptions{Name: "laptop"}), proxy.address))
	requireConverged(server, laptop)
	require.Less(t, proxy.forwardedBytes.Load(), whole*13/10)
	waitUntil(t, "ready", laptop.isReady)
}

func TestCorruptStreamChangesNothing(t *testing.T) {
	t.Parallel()
	server := createFounder(t, "server")
	laptop := server.addMember("laptop")
	server.writeNote(100_000)
	proxy := startProxy(t, server.address)
	proxy.corruptAtByte.Store(50_000)
	before := laptop.GetDigest()
	require.ErrorContains(t, laptop.trySync(proxy.address), "bad record MAC")
	require.Equal(t, before, laptop.GetDigest())
	laptop.syncWith(server)
	requireConverged(server, laptop)
}

func TestMalformedMessagesCloseTheConnection(t *testing.T) {
	t.Parallel()
	server := createFounder(t, "server")
	laptop := server.addMember("laptop")
	before := server.GetDigest()
	for expectedLog, sent := range map[string][]byte{
		"is above the limit":            {0xff, 0xff, 0xff, 0xff, 0x0f},
		"is truncated":                  {100, 1, 2, 3},
		"empty message":                 {2, 200, 1, 0},
		"Summary message: malformed":    {2, 2, 7},
		"unexpected Announcement":       {3, 6, 0, 0},
		"speaks version 9 and its peer": {4, 0, 9, 1, 2},
	} {
		opened, err := transport.DialChannel(t.Context(), laptop.network.tlsConfig, server.address, new(transport.ByteCounts))
		require.NoError(t, err)
		require.NoError(t, opened.BufferGreeting(greeting{}))
		_, err = opened.Writer.Write(sent)
		require.NoError(t, err)
		require.NoError(t, opened.Writer.Flush())
		require.NoError(t, opened.CloseWrite())
		opened.Drain()
		opened.Close()
		server.waitForLog(expectedLog)
	}
	require.Equal(t, before, server.GetDigest())
}

func TestPrunedCommitsArriveByStateSync(t *testing.T) {
	t.Parallel()
	server := createFounder(t, "server")
	laptop, other := server.addMember("laptop"), server.addMember("other")
	server.writeNotes(10)
	other.syncWith(server)
	collected, err := server.CollectGarbage(t.Context(), 0)
	require.NoError(t, err)
	require.Positive(t, collected.CommitsPruned)
	laptop.writeNotes(3)
	traffic := laptop.syncWith(server)
	requireConverged(server, laptop)
	require.Equal(t, []int64{3, 11}, []int64{traffic.CommitsSent, traffic.CommitsReceived})
}

func TestCollectionWaitsForConnectedPeers(t *testing.T) {
	t.Parallel()
	var server *testNode
	var proxy *testProxy
	isResuming := true
	server = createFounder(t, "server", func(options *store.Options) {
		options.BeforePrune = func(ctx context.Context, expired *causal.CommitSet) {
			if isResuming {
				proxy.pauseAfterBytes.Store(0)
			}
			server.network.WaitForDelivery(ctx, expired)
		}
	})
	laptop, other := server.addMember("laptop"), server.addMember("other")
	proxy = startProxy(t, server.address)
	laptop.start(Options{Peers: []string{proxy.address}})
	server.writeNotes(1)
	waitForConvergence(server, laptop)
	collectWhileLaptopLags := func() causal.Dot {
		proxy.pauseAfterBytes.Store(1)
		written := server.writeNote(8)
		other.syncWith(server)
		require.Positive(t, server.CollectAll().CommitsPruned)
		return written
	}

	written := collectWhileLaptopLags()
	record, _ := laptop.GetGraph().GetRecord(written.Epoch)
	require.Equal(t, written, record.GetTip())
	require.Zero(t, record.Pruned, "a state sync would have pruned the commit on the laptop too")

	isResuming = false
	written = collectWhileLaptopLags()
	require.False(t, laptop.GetGraph().Covers(written), "a silent peer must not hold back the collection")
	proxy.pauseAfterBytes.Store(0)
	waitForConvergence(server, laptop)
}

func TestServersLinkAndLaptopFallsBack(t *testing.T) {
	t.Parallel()
	servers := []*testNode{createFounder(t, "server-0")}
	servers[0].start(Options{AdvertisedAddress: "self"})
	waitUntil(t, "ready", servers[0].isReady)
	for index := 1; index < 10; index++ {
		servers = append(servers, servers[0].addMember(fmt.Sprintf("server-%d", index)))
		servers[index].start(Options{AdvertisedAddress: "self"})
		waitUntil(t, "ready", servers[index].isReady)
	}
	laptop := servers[0].addMember("laptop")
	laptop.start(Options{Peers: []string{servers[0].address}})
	waitForConvergence(append(servers, laptop)...)
	usesOnlyItsPeer := func() bool { return slices.Equal(laptop.listLinkedMembers(), []string{"server-0"}) }
	waitUntil(t, "the laptop uses only its peer", usesOnlyItsPeer)
	for _, server := range servers {
		waitUntil(t, "a bounded number of links", func() bool {
			inbound := func(link Link) bool { return !link.IsOutbound }
			return len(slices.DeleteFunc(server.network.ListLinks(), inbound)) <= RingCount
		})
	}

	for _, stopped := range servers[:7] {
		stopped.stop()
	}
	survivors := append(slices.Clone(servers[7:]), laptop)
	for _, survivor := range survivors {
		survivor.writeNotes(3)
	}
	waitForConvergence(survivors...)

	servers[0].start(Options{AdvertisedAddress: "self"})
	waitUntil(t, "the laptop returns to its peer", usesOnlyItsPeer)
	waitForConvergence(append(survivors, servers[0])...)
}

func TestLaptopLeavesSilentServer(t *testing.T) {
	t.Parallel()
	clinic := createFounder(t, "clinic")
	other := clinic.addMember("other")
	other.start(Options{Peers: []string{clinic.address}, AdvertisedAddress: "self"})
	waitUntil(t, "ready", other.isReady)
	laptop, proxy := clinic.addMember("laptop"), startProxy(t, clinic.address)
	laptop.start(Options{Peers: []string{proxy.address}})
	clinic.writeNotes(1)
	waitForConvergence(clinic, other, laptop)

	proxy.pauseAfterBytes.Store(1)
	clinic.writeNotes(1)
	waitForConvergence(clinic, other, laptop)
}

func TestClonedDisksConverge(t *testing.T) {
	t.Parallel()
	server := createFounder(t, "server")
	laptop, clone := server.addMember("laptop"), newTestNode(t, "laptop")
	laptop.writeNotes(2)
	clone.Restore(laptop.CopyDisk())
	identity, err := os.ReadFile(filepath.Join(laptop.directory, membership.IdentityFileName))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(clone.directory, membership.IdentityFileName), identity, 0o600))
	for range 3 {
		for _, node := range []*testNode{laptop, clone} {
			node.stop()
			node.Restart()
			node.start(Options{})
			node.writeNotes(2)
		}
	}
	clone.syncWith(laptop)
	clone.syncWith(server)
	storetest.RequireConverged(server.Node, laptop.Node, clone.Node)
	require.Len(t, server.ListRows("notes"), 14)
}

func TestWaitForReplicas(t *testing.T) {
	t.Parallel()
	server := createFounder(t, "server")
	first, second := server.addMember("first"), server.addMember("second")
	first.start(Options{Peers: []string{server.address}})
	dot := server.writeNote(8)
	require.NoError(t, server.network.WaitForReplicas(server.getContext(), dot, 1))
	require.True(t, first.GetGraph().Covers(dot))

	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorContains(t, server.network.WaitForReplicas(cancelled, dot, 2), "on 1 of 2 other nodes")
	second.start(Options{Peers: []string{server.address}})
	require.NoError(t, server.network.WaitForReplicas(server.getContext(), dot, 2))
	require.True(t, second.GetGraph().Covers(dot))

	relayed := first.writeNote(8)
	require.NoError(t, first.network.WaitForReplicas(first.getContext(), relayed, 2))
	require.True(t, second.GetGraph().Covers(relayed))
}
