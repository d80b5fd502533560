package scopelink

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/scope"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
	"meshdb/internal/sync/replication/replicationtest"
)

var slowPath = replicationtest.Path{Delay: 100 * time.Millisecond, BytesPerSecond: 32_000}

// useSmallParts makes a part shared from 64 keys, and streamed from 1,024.
func useSmallParts(options *store.Options) { options.StepBytes = 512 << 10 }

func (n *testNode) countParts() int { return len(n.replica.files.ListFiles("part-")) }

// newStaggeredReturn returns a server with three shared parts, each of which has rewritten some rows of the one before, and a laptop that lacks them.
func newStaggeredReturn(t *testing.T) (fleet *testFleet, server, laptop *testNode) {
	fleet, servers := newTestFleet(t, 2, useSmallParts)
	server, colleague, laptop := servers[0], fleet.joinNode("colleague", 1), fleet.joinNode("laptop", 1)
	server.connect(servers[1], localPath, false)
	for round := range 3 {
		server.insertPatients(1, 300, 1024)
		server.Write(func(writer *storetest.Writer) {
			writer.Update("patients", 1, "note", fmt.Sprint(round))
			writer.Update("patients", 2+round, "clinic", 2)
			writer.Remove("patients", 10+round)
		})
		server.driver.NotifyCommit()
		fleet.Run(time.Second)
		colleague.syncWith(server, localPath)
	}
	require.Equal(t, 3, server.countParts())
	return fleet, server, laptop
}

func TestLaterLaptopDownloadsTheStoredParts(t *testing.T) {
	t.Parallel()
	fleet, server, laptop := newStaggeredReturn(t)
	server.Write(func(writer *storetest.Writer) { writer.Update("patients", 2, "clinic", 1) })
	laptop.Write(func(writer *storetest.Writer) { writer.Insert("patients", -1, 1, "own") })
	laptop.syncWith(server, localPath)
	laptop.requireScopeOf(server)
	fleet.Run(time.Second)
	require.Equal(t, 3, server.countParts())
	require.Empty(t, server.replica.files.ListFiles(sentPrefix), "an installed download leaves no file")
}

func TestLaptopOfVersion5GetsOnePart(t *testing.T) {
	t.Parallel()
	_, server, laptop := newStaggeredReturn(t)
	laptop.driver.IsVersion5 = true
	laptop.syncWith(server, localPath)
	laptop.requireScopeOf(server)
	require.Equal(t, 4, server.countParts())
}

func TestPartsOfRewrittenRowsAreNotSent(t *testing.T) {
	t.Parallel()
	fleet, servers := newTestFleet(t, 2, useSmallParts)
	server := servers[0]
	server.connect(servers[1], localPath, false)
	server.insertPatients(1, 200, 8)
	colleague, laptop := fleet.joinNode("colleague", 1), fleet.joinNode("laptop", 1)
	var roundBytes int
	for range 4 {
		server.Write(func(writer *storetest.Writer) {
			for id := range 200 {
				writer.Update("patients", id+1, "note", fmt.Sprintf("%x", []uint64{fleet.Random.Uint64(), fleet.Random.Uint64(), fleet.Random.Uint64()}))
			}
		})
		server.driver.NotifyCommit()
		fleet.Run(time.Second)
		roundBytes = colleague.syncWith(server, localPath).Peer.SentBytes
	}
	require.Less(t, laptop.syncWith(server, localPath).Peer.SentBytes, roundBytes*3/2)
	laptop.requireScopeOf(server)
}

func TestCutDownloadOfSeveralPartsResumes(t *testing.T) {
	t.Parallel()
	const payloadBytes = 900 * 1024
	for name, test := range map[string]struct {
		interrupt func(server *testNode)
		isResumed bool
	}{
		"restart": {(*testNode).restart, true},
		"expiry of the parts": {func(server *testNode) {
			server.clockOffset.Add(int64(time.Hour))
			require.NoError(t, server.replica.RemoveExpiredTransfers())
			require.Zero(t, server.countParts())
		}, true},
		"pin": {func(server *testNode) {
			server.changeScope(scope.Change{Pin: &scope.Pin{Scope: "1", Table: server.GetTable("patients").ID, Requester: "colleague"}})
		}, true},
		"part damaged by a crash": {func(server *testNode) {
			server.restart()
			names := server.replica.files.ListFiles(sentPrefix)
			require.Len(t, names, 4)
			damageTransferFile(server, slices.Max(names))
		}, false},
	} {
		fleet, server, laptop := newStaggeredReturn(t)
		first := laptop.connect(server, slowPath, true)
		require.True(t, fleet.RunUntil(time.Hour, func() bool { return first.Peer.SentBytes > payloadBytes/2 }))
		first.Cut()
		fleet.Run(time.Second)
		test.interrupt(server)
		server.syncWith(fleet.nodes[1], localPath)
		require.Equal(t, test.isResumed, laptop.syncWith(server, slowPath).Peer.SentBytes < payloadBytes*3/4, name)
		laptop.requireScopeOf(server)
	}
}

func TestChangedDefinitionRemovesPartsAndSentFiles(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(server *testNode){
		"values": func(server *testNode) {
			server.changeScope(scope.Change{Values: &scope.Values{Scope: "1", Values: []value.Value{value.FromInteger(3)}}})
		},
		"table": func(server *testNode) { server.ChangeSchema("ALTER TABLE patients DROP COLUMN note") },
	} {
		fleet, server, laptop := newStaggeredReturn(t)
		end := laptop.connect(server, slowPath, true)
		fleet.Run(10 * time.Second)
		end.Cut()
		fleet.Run(time.Second)
		require.NoError(t, server.replica.RemoveExpiredTransfers())
		require.Len(t, server.replica.files.ListFiles(""), 7, name)
		change(server)
		require.NoError(t, server.replica.RemoveExpiredTransfers())
		require.Empty(t, server.replica.files.ListFiles(""), name)
	}
}

func TestRowFormReadsSeveralParts(t *testing.T) {
	t.Parallel()
	fleet, servers := newTestFleet(t, 2, useSmallParts)
	server, colleague, laptop := servers[0], fleet.joinNode("colleague", 1), fleet.joinNode("laptop", 1)
	server.syncWith(servers[1], localPath)
	var last causal.Dot
	for round := range 2 {
		server.insertPatients(1, 300, 1024)
		last = server.Write(func(writer *storetest.Writer) { writer.Update("patients", 1+round, "clinic", 2) })
		colleague.syncWith(server, localPath)
	}
	laptop.syncWith(server, slowPath)
	require.Equal(t, 2, server.countParts())
	laptop.syncWith(servers[1], localPath)
	record, _ := servers[1].GetGraph().GetRecord(last.Epoch)
	require.GreaterOrEqual(t, record.Pruned, last.Sequence, "the copy has the row form")
	storetest.RequireConverged(server.Node, servers[1].Node)
}

func TestLaptopsInstallWhileWorkersEncode(t *testing.T) {
	t.Parallel()
	fleet, servers := newTestFleet(t, 1, useSmallParts, func(options *store.Options) { options.DisableBackgroundWork = false })
	var ends []*replicationtest.End
	laptops := []*testNode{fleet.joinNode("idle", 1, useSmallParts), fleet.joinNode("editing", 1, useSmallParts)}
	servers[0].insertPatients(1, 5000, 64)
	for _, laptop := range laptops {
		ends = append(ends, laptop.connect(servers[0], slowPath, true))
	}
	fleet.Run(5 * time.Second)
	laptops[1].insertPatients(1, 1, 8)
	for index, laptop := range slices.Backward(laptops) {
		fleet.requireCompletion(ends[index])
		laptop.syncWith(servers[0], localPath)
		laptop.requireScopeOf(servers[0])
	}
}

func TestNewRowsPassASlowUpload(t *testing.T) {
	t.Parallel()
	fleet, servers := newTestFleet(t, 1)
	server, laptop := servers[0], fleet.joinNode("laptop", 1)
	for range 10 {
		laptop.insertPatients(1, 100, 1024)
	}
	end := laptop.connect(server, replicationtest.Path{Delay: 100 * time.Millisecond, BytesPerSecond: 8000}, false)
	insertAndWait := func(id int, timeout time.Duration, request func()) {
		server.Write(func(writer *storetest.Writer) { writer.Insert("patients", id, 1, "new") })
		server.driver.NotifyCommit()
		laptop.driver.Step(request)
		require.True(t, fleet.RunUntil(timeout, func() bool { return slices.Contains(laptop.ListRows("patients"), fmt.Sprint(id, "|1|new")) }), id)
	}
	fleet.Run(2 * time.Second)
	insertAndWait(-1, 3*time.Second, func() { end.Link.RequestRows() })
	insertAndWait(-2, 15*time.Second, func() {})
	require.NotEmpty(t, laptop.replica.ListTail())
	fleet.Run(5 * time.Minute)
	laptop.requireScopeOf(server)
}

func TestServerKnowsThatALaptopLacksADownload(t *testing.T) {
	t.Parallel()
	fleet, servers := newTestFleet(t, 1)
	server, laptop := servers[0], fleet.joinNode("laptop", 1)
	end := laptop.connect(server, slowPath, false)
	for range 2 {
		server.insertPatients(1, 500, 1024)
		fleet.Run(8 * time.Second)
		require.True(t, end.Peer.Link.IsPeerBehind())
		require.Positive(t, end.Peer.Link.GetProgress().Sending.RemainingBytes)
		fleet.Run(time.Minute)
		server.insertPatients(2, 1, 8)
		fleet.Run(time.Minute)
		require.False(t, end.Peer.Link.IsPeerBehind())
	}
}
