package scopelink

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/scope"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/disk"
	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
	"meshdb/internal/sync/membership"
	"meshdb/internal/sync/replication"
	"meshdb/internal/sync/replication/replicationtest"
)

// Durations in this file are virtual.

func TestDailySyncTakesTwoRoundTrips(t *testing.T) {
	t.Parallel()
	const roundTrip = 600 * time.Millisecond
	fleet, servers := newTestFleet(t, 2)
	laptop := fleet.joinNode("laptop", 1)
	servers[0].connect(servers[1], replicationtest.Path{Delay: roundTrip / 2}, false)
	for range 100 {
		laptop.insertPatients(1, 1, 16)
		servers[0].insertPatients(1, 1, 16)
		servers[1].insertPatients(2, 10, 1024)
	}
	fleet.Run(time.Minute)
	startedAt := fleet.Now
	end := laptop.syncWith(servers[0], replicationtest.Path{Delay: roundTrip / 2})
	t.Log(fleet.Now-startedAt, end.SentBytes, end.Peer.SentBytes)
	require.Less(t, fleet.Now-startedAt, 5*roundTrip/2)
	require.Less(t, end.SentBytes+end.Peer.SentBytes, 12_000)
	laptop.requireScopeOf(servers[0])
}

func TestUploadAndDownloadCrossAtOnce(t *testing.T) {
	t.Parallel()
	const payloadBytes, bytesPerSecond = 1000 * 1024, 32_000
	fleet, servers := newTestFleet(t, 2)
	laptop := fleet.joinNode("laptop", 1)
	servers[0].connect(servers[1], localPath, false)
	for range 10 {
		laptop.insertPatients(1, 100, 1024)
		servers[0].insertPatients(1, 100, 1024)
	}
	fleet.Run(time.Minute)
	startedAt := fleet.Now
	end := laptop.syncWith(servers[0], replicationtest.Path{Delay: 300 * time.Millisecond, BytesPerSecond: bytesPerSecond})
	t.Log(fleet.Now-startedAt, end.SentBytes, end.Peer.SentBytes)
	require.Less(t, end.Peer.SentBytes, payloadBytes*5/4, "the laptop's own rows do not return")
	require.Less(t, (fleet.Now - startedAt).Seconds(), 1.25*payloadBytes/bytesPerSecond)
	laptop.requireScopeOf(servers[0])
}

func TestCutDownloadResumes(t *testing.T) {
	t.Parallel()
	for _, restartedName := range []string{"none", "laptop", "server0"} {
		t.Run(restartedName, func(t *testing.T) {
			const payloadBytes = 1000 * 1024
			fleet, servers := newTestFleet(t, 2)
			laptop, path := fleet.joinNode("laptop", 1), replicationtest.Path{Delay: 100 * time.Millisecond, BytesPerSecond: 32_000}
			servers[0].insertPatients(1, 1000, 1024)
			servers[0].syncWith(servers[1], localPath)
			first := laptop.connect(servers[0], path, true)
			require.True(t, fleet.RunUntil(time.Hour, func() bool { return first.Peer.SentBytes > payloadBytes*3/4 }))
			first.Cut()
			for _, node := range fleet.nodes {
				if node.identity.GetName() == restartedName {
					node.restart()
				}
			}
			servers[0].insertPatients(1, 1, 8)
			servers[0].syncWith(servers[1], localPath)
			second := laptop.syncWith(servers[0], path)
			t.Log(first.Peer.SentBytes + second.Peer.SentBytes)
			require.Less(t, first.Peer.SentBytes+second.Peer.SentBytes, payloadBytes*5/4)
			laptop.requireScopeOf(servers[0])
		})
	}
}

func TestCutDownloadIsNotResumedAfterScopeIsNarrowed(t *testing.T) {
	t.Parallel()
	const payloadBytes = 1000 * 1024
	fleet, servers := newTestFleet(t, 2)
	laptop, path := fleet.joinNode("laptop", 1), replicationtest.Path{Delay: 100 * time.Millisecond, BytesPerSecond: 32_000}
	setValues := func(values ...value.Value) {
		servers[0].changeScope(scope.Change{Values: &scope.Values{Scope: "1", Values: values}})
		servers[0].syncWith(servers[1], localPath)
	}
	servers[0].insertPatients(2, 1000, 1024)
	setValues(value.FromInteger(1), value.FromInteger(2))
	first := laptop.connect(servers[0], path, true)
	require.True(t, fleet.RunUntil(time.Hour, func() bool { return first.Peer.SentBytes > payloadBytes/4 }))
	first.Cut()
	setValues(value.FromInteger(1))
	require.Less(t, laptop.syncWith(servers[0], path).Peer.SentBytes, payloadBytes/10)
	laptop.requireScopeOf(servers[0])
}

func TestDamagedStagedDownloadIsRequestedAgain(t *testing.T) {
	t.Parallel()
	fleet, servers := newTestFleet(t, 2)
	laptop := fleet.joinNode("laptop", 1)
	servers[0].insertPatients(1, 300, 1024)
	first := laptop.connect(servers[0], replicationtest.Path{BytesPerSecond: 32_000}, true)
	require.True(t, fleet.RunUntil(time.Hour, func() bool { return first.Peer.SentBytes > 3*chunkBytes }))
	first.Cut()
	staged, err := laptop.replica.files.OpenFile(getStagedName("server0"), disk.WriterCommit)
	require.NoError(t, err)
	require.Greater(t, staged.GetSize(), int64(chunkBytes))
	staged.Close()
	damageTransferFile(laptop, staged.Name)
	laptop.syncWith(servers[0], localPath)
	laptop.requireScopeOf(servers[0])
}

// damageTransferFile overwrites 100 bytes at offset 1,000.
func damageTransferFile(node *testNode, name string) {
	options := node.GetOptions()
	file, err := options.FileSystem.OpenReadWrite(options.FileSystem.PathJoin(options.Directory, "scope-transfers", name), vfs.WriteCategoryUnspecified)
	require.NoError(node.fleet.t, err)
	_, err = file.WriteAt(make([]byte, 100), 1000)
	require.NoError(node.fleet.t, errors.Join(err, file.Close()))
}

func TestServerRefusesAScopedNodesRequestsForCommits(t *testing.T) {
	t.Parallel()
	fleet, servers := newTestFleet(t, 2)
	laptop := fleet.joinNode("laptop", 1)
	outside := servers[0].insertPatients(2, 1, 8)
	ranges := []causal.Range{{Epoch: outside.Epoch, First: outside.Sequence, Last: outside.Sequence}}
	for _, request := range []replication.Message{
		&replication.LogRequest{ID: 1, Ranges: ranges}, &replication.SnapshotRequest{ID: 1}, &replication.BlockRequest{},
		&replication.RebuildRequest{Offer: replication.Offer{Digest: 1, Length: 100_000, Ranges: ranges}}, &replication.AncestryQuery{Epochs: []causal.Epoch{outside.Epoch}},
	} {
		end := laptop.connect(servers[0], localPath, true)
		end.Rewrite = func(message replication.Message) replication.Message {
			if _, isRequest := message.(*replication.ScopeRequest); isRequest {
				return request
			}
			return message
		}
		require.True(t, fleet.RunUntil(time.Minute, end.IsClosed))
		require.ErrorIs(t, end.Peer.Link.GetError(), replication.ErrProtocol)
		require.ErrorContains(t, end.Link.GetError(), "unexpected")
	}
}

func TestScopedNodeHoldsOnlyAllowedSettings(t *testing.T) {
	t.Parallel()
	fleet, servers := newTestFleet(t, 2)
	server := servers[0]
	fleet.joinNode("canary-member", 2)
	_, err := server.replica.Accounts.CommitAccountChange(t.Context(), server.Begin(), store.CommitOptions{Settings: []commit.Setting{
		{Key: `account/"ada"@"%"`, Value: []byte("hash")}, {Key: `account/"canary"@"%"`, Value: []byte("hash")},
	}})
	require.NoError(t, err)
	format3Record := json.RawMessage(`{"order":1,"writes":[{"key":"account/\"bob\"@\"%\"","value":"aGFzaA=="},{"key":"account/\"canary2\"@\"%\"","value":"aGFzaA=="}]}`)
	_, err = server.replica.Members.CommitSettings(t.Context(), "root", "",
		membership.SignRecord(server.identity, membership.CategoryAccount, format3Record), commit.Setting{Key: store.RevertKeyPrefix + "canary", Value: []byte{1}})
	require.NoError(t, err)
	server.changeScope(scope.Change{Pin: &scope.Pin{Scope: "2", Table: server.GetTable("patients").ID, Requester: "canary"}})
	server.changeScope(scope.Change{Accounts: &scope.Accounts{Scope: "1", Names: []string{"ada", "bob"}}})

	laptop := fleet.joinNode("laptop", 1)
	for _, node := range []*testNode{server, laptop} {
		view := node.AcquireView()
		settings, err := view.ListSettings("")
		view.Release()
		require.NoError(t, err)
		require.Equal(t, node == server, strings.Contains(fmt.Sprintf("%s", settings), "canary"))
	}
	held, err := laptop.replica.Accounts.ListAccountSettings()
	require.NoError(t, err)
	require.Equal(t, []string{`account/"ada"@"%"`, `account/"bob"@"%"`}, slices.Sorted(maps.Keys(held)))
}

func TestTrafficHoldsNoValueOfAnotherScope(t *testing.T) {
	t.Parallel()
	fleet, servers := newTestFleet(t, 2)
	server, laptop := servers[0], fleet.joinNode("laptop", 1)
	server.ChangeSchema("ALTER TABLE patients ADD COLUMN photo LONGBLOB")
	photos := make([][]byte, 2) // random, so that compression leaves them as they are
	for index := range photos {
		photos[index] = make([]byte, 8<<10)
		_, _ = rand.Read(photos[index])
		server.Write(func(writer *storetest.Writer) { writer.Insert("patients", index, index+1, "", photos[index]) })
	}
	var traffic []byte
	end := laptop.connect(server, localPath, true)
	end.Peer.Rewrite = func(message replication.Message) replication.Message {
		traffic = replication.AppendMessage(traffic, message)
		return message
	}
	fleet.requireCompletion(end)
	require.Greater(t, laptop.replica.GetStatus().SealedBytes, int64(16<<10))
	for index, photo := range photos {
		isFound := slices.ContainsFunc(slices.Collect(slices.Chunk(photo, 16)), func(part []byte) bool { return bytes.Contains(traffic, part) })
		require.Equal(t, index == 0, isFound)
	}
}

func TestOnlyAdministratorsDecideScopes(t *testing.T) {
	t.Parallel()
	fleet, servers := newTestFleet(t, 2)
	laptop := fleet.joinNode("laptop", 1)
	assignment := scope.Change{Clock: causal.MaxClock, Assignment: &scope.Assignment{Member: "laptop", Scope: "2"}}
	pin := scope.Change{Clock: 1, Pin: &scope.Pin{Scope: "1"}}
	for node, changes := range map[*testNode][]scope.Change{laptop: {assignment, pin}, servers[1]: {assignment}} {
		for _, change := range changes {
			_, err := node.replica.Authority.CommitScopeChange(t.Context(), change, "root", "")
			require.ErrorIs(t, err, membership.ErrNotAdministrator)
			_, err = node.replica.Members.CommitSettings(t.Context(), "root", "",
				membership.SignRecord(node.identity, membership.CategoryScope, change), membership.SignRecord(node.identity, membership.CategoryPin, change))
			require.NoError(t, err)
		}
		node.syncWith(servers[0], localPath)
	}
	definitions, err := servers[0].replica.Authority.GetScopeDefinitions()
	require.NoError(t, err)
	require.Equal(t, map[string]string{"laptop": "1"}, definitions.Assignments)
	require.Empty(t, definitions.Pins)
}

func TestSealedCopyOnASlowLinkRepeatsNoRow(t *testing.T) {
	t.Parallel()
	const payloadBytes = 1000 * 1024
	for _, path := range []replicationtest.Path{localPath, {Delay: 300 * time.Millisecond, BytesPerSecond: 32_000}} {
		fleet, servers := newTestFleet(t, 2)
		laptop, isSlow := fleet.joinNode("laptop", 1), path != localPath
		servers[0].insertPatients(1, 10, 8)
		servers[0].syncWith(servers[1], localPath)
		sealed := servers[0].insertPatients(1, 1000, 1024)
		servers[0].insertPatients(2, 10, 8)
		servers[0].Write(func(writer *storetest.Writer) {
			writer.Remove("patients", 1)
			writer.Update("patients", 2, "clinic", 2)
		})
		sentBytes := laptop.syncWith(servers[0], path).Peer.SentBytes
		t.Log(sentBytes)
		require.Equal(t, isSlow, sentBytes < payloadBytes*5/4)

		servers[1].Write(func(writer *storetest.Writer) { writer.Update("patients", 3, "note", "concurrent") })
		laptop.insertPatients(1, 1, 8)
		laptop.syncWith(servers[1], localPath)
		record, _ := servers[1].GetGraph().GetRecord(sealed.Epoch)
		require.Equal(t, isSlow, record.Pruned >= sealed.Sequence, "a fast link keeps the history")
		servers[0].syncWith(servers[1], localPath)
		storetest.RequireConverged(servers[0].Node, servers[1].Node)
	}
}

func TestConfirmationCancelsASealedCopy(t *testing.T) {
	t.Parallel()
	for _, isCut := range []bool{false, true} {
		fleet, servers := newTestFleet(t, 2)
		laptop, path := fleet.joinNode("laptop", 1), replicationtest.Path{Delay: 300 * time.Millisecond, BytesPerSecond: 32_000}
		servers[0].insertPatients(1, 100, 1024)
		servers[0].insertPatients(2, 3000, 1024)
		end := laptop.connect(servers[0], path, true)
		if fleet.Run(10 * time.Second); isCut {
			end.Cut()
			end = laptop.connect(servers[0], path, true)
		}
		servers[0].syncWith(servers[1], localPath)
		t.Log(fleet.requireCompletion(end).Peer.SentBytes)
		require.Less(t, end.Peer.SentBytes, 500_000)
		require.Zero(t, laptop.replica.GetStatus().SealedBytes)
		laptop.requireScopeOf(servers[0])
	}
}

func TestRowFormKeepsTheVersionsThatAScopeMayNotRead(t *testing.T) {
	t.Parallel()
	fleet, servers := newTestFleet(t, 2)
	colliding := fleet.joinNode("colliding", 1)
	servers[0].insertPatients(2, 2, 8)
	colliding.Write(func(writer *storetest.Writer) {
		writer.Insert("patients", 1, 1, "first")
		writer.Insert("patients", 2, 1, "second")
	})
	colliding.syncWith(servers[0], localPath)
	servers[0].syncWith(servers[1], localPath)
	colliding.Write(func(writer *storetest.Writer) { writer.Update("patients", 2, "note", "changed") })
	colliding.syncWith(servers[0], localPath)
	servers[0].CollectAll()

	fleet.joinNode("laptop", 1).syncWith(servers[1], localPath)
	storetest.RequireConverged(servers[0].Node, servers[1].Node)
}

func TestLaptopsThatReturnTogetherShareADownload(t *testing.T) {
	t.Parallel()
	for _, isOneShot := range []bool{false, true} {
		fleet, servers := newTestFleet(t, 2)
		var laptops []*testNode
		for index := range 3 {
			laptops = append(laptops, fleet.joinNode(fmt.Sprint("laptop", index), 1))
		}
		servers[0].insertPatients(1, 5000, 8)
		var ends []*replicationtest.End
		for _, laptop := range laptops[1:] {
			laptop.insertPatients(1, 10, 8)
			laptop.insertPatients(2, 1, 8)
			ends = append(ends, laptop.connect(servers[0], localPath, isOneShot))
		}
		fleet.Run(time.Second)
		// The shared view lacks this commit, so it does not answer a later request.
		servers[0].insertPatients(1, 1, 8)
		laptops[0].syncWith(servers[0], localPath)
		laptops[0].requireScopeOf(servers[0])
		for index, laptop := range laptops[1:] {
			if fleet.Run(time.Minute); isOneShot {
				fleet.requireCompletion(ends[index])
				laptop.syncWith(servers[0], localPath)
			}
			laptop.requireScopeOf(servers[0])
		}
	}
}
