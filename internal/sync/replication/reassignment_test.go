package replication_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/storage/disk"
	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
	"meshdb/internal/sync/replication/replicationtest"
	"meshdb/internal/sync/snapshot"
)

var tricklePath = replicationtest.Path{Delay: 50 * time.Millisecond, BytesPerSecond: 4000}

func TestSegmentsOfADeadRelayBlockNoLaterOne(t *testing.T) {
	t.Parallel()
	for _, isOneShot := range []bool{false, true} {
		const hub, clinic, first, second = 0, 1, 2, 3
		f := newFleet(t, 1, 4)
		uplink := f.link(clinic, hub, narrowPath)
		firstEnd := f.link(first, clinic, localPath)
		f.Run(time.Second)
		for range 300 {
			f.write(first, 1, 40_000)
			f.Run(60 * time.Millisecond)
		}
		firstEnd.Cut()
		written := f.nodes[second].Write(600_000).Dot
		f.nodes[second].NotifyCommit()
		secondEnd := f.link(second, clinic, localPath)
		secondEnd.Peer.Path.BytesPerSecond = 64_000
		require.True(t, f.RunUntil(time.Minute, func() bool { return f.nodes[clinic].GetGraph().Covers(written) }))
		f.Run(time.Second)
		uplink.Cut()
		secondEnd.Cut()
		f.Connect(f.nodes[second].Node, f.nodes[hub].Node, localPath, isOneShot)
		require.True(t, f.RunUntil(5*time.Second, func() bool { return f.nodes[hub].GetGraph().Covers(written) }), "isOneShot=%t", isOneShot)
	}
}

func TestSlowRelayedSegmentsMoveToAFastHolder(t *testing.T) {
	for _, isOneShot := range []bool{false, true} {
		for _, commitCount := range []int{1, 40} {
			const writer, server, laptop = 0, 1, 2
			f := newFleet(t, 1, 3)
			f.link(laptop, server, narrowPath)
			f.Run(time.Second)
			f.write(writer, commitCount, 2_000_000/commitCount)
			f.sync(writer, server)
			f.Run(3 * time.Second)
			f.write(writer, 1, 10)
			f.Connect(f.nodes[laptop].Node, f.nodes[writer].Node, localPath, isOneShot)
			f.requireConvergence(3*time.Second, writer, laptop)
		}
	}
}

// storeFleet is machines on stores, which have a table of notes.
type storeFleet struct {
	*replicationtest.Network
	t *testing.T
}

func (f storeFleet) addNode(name string, configure ...func(*store.Options)) storeNode {
	added := storetest.NewNode(f.t, name, configure...)
	node := storeNode{Node: added, driver: f.AddNode(name, added.Replica)}
	// Closing a store waits for the views of its exports.
	f.t.Cleanup(func() {
		node.driver.Step(func() { node.driver.Machine.Shutdown(replicationtest.ErrCut) })
		f.Run(time.Second)
	})
	return node
}

// writeNote commits a row of about 8 bytes for each of numberCount.
func (f storeFleet) writeNote(node storeNode, id, numberCount int) causal.Dot {
	body := make([]uint64, numberCount)
	for index := range body {
		body[index] = f.Random.Uint64()
	}
	defer node.driver.NotifyCommit()
	return node.Write(func(writer *storetest.Writer) { writer.Insert("notes", id, fmt.Sprint(body)) })
}

func deferEveryLog(options *store.Options) { options.MinDeferredWeight = 1 }

// newServers returns two servers with the same 300 KB of notes, and a laptop that has only the table.
func newServers(t *testing.T, configure ...func(*store.Options)) (f storeFleet, north, south, laptop storeNode) {
	f = storeFleet{replicationtest.NewNetwork(1), t}
	north, south, laptop = f.addNode("north", configure...), f.addNode("south", configure...), f.addNode("laptop")
	north.ChangeSchema("CREATE TABLE notes (id INT PRIMARY KEY, body LONGTEXT)")
	laptop.Pull(north.Node)
	for id := range 40 {
		f.writeNote(north, id, 1000)
	}
	storetest.Sync(north.Node, south.Node)
	return f, north, south, laptop
}

func TestSlowSnapshotMovesToAnotherPeer(t *testing.T) {
	t.Parallel()
	for name, interfere := range map[string]func(end *replicationtest.End){
		"trickle": func(*replicationtest.End) {},
		"no data": func(end *replicationtest.End) { dropData(end.Peer) },
	} {
		for _, isEmpty := range []bool{false, true} {
			f, north, south, laptop := newServers(t)
			north.CollectAll()
			south.CollectAll()
			if isEmpty {
				laptop = f.addNode("empty")
			}
			interfere(f.Connect(laptop.driver, north.driver, tricklePath, false))
			f.Run(12 * time.Second)
			end := f.Connect(laptop.driver, south.driver, localPath, true)
			require.True(t, f.RunUntil(3*time.Second, end.IsClosed), "%s, isEmpty=%t", name, isEmpty)
			storetest.RequireConverged(south.Node, laptop.Node)
		}
	}
}

func TestSlowHistoryMovesToAnotherPeer(t *testing.T) {
	f, north, south, _ := newServers(t, deferEveryLog)
	laptop := f.addNode("empty")
	slow := f.Connect(laptop.driver, north.driver, narrowPath, false)
	require.True(t, f.RunUntil(time.Minute, func() bool { return len(laptop.GetGaps()) > 0 }))
	slow.Peer.Path = tricklePath
	f.Run(2 * time.Second)
	end := f.Connect(laptop.driver, south.driver, localPath, true)
	require.True(t, f.RunUntil(3*time.Second, end.IsClosed))
	require.Empty(t, laptop.GetGaps())
}

func TestShortCutOfTheOnlyPeerWithHistoryPrunesNothing(t *testing.T) {
	f, north, south, _ := newServers(t, deferEveryLog)
	south.CollectAll()
	laptop := f.addNode("empty")
	retaining := f.Connect(laptop.driver, north.driver, narrowPath, false)
	require.True(t, f.RunUntil(time.Minute, func() bool { return len(laptop.GetGaps()) > 0 }))
	pendingCount := laptop.GetGaps().CountCommits()
	f.Connect(laptop.driver, south.driver, localPath, false)
	for _, duration := range []time.Duration{time.Second, 25 * time.Second} {
		retaining.Peer.Path = tricklePath
		f.Run(duration)
		retaining.Cut()
		f.Run(2 * time.Second)
		require.Equal(t, pendingCount, laptop.GetGaps().CountCommits())
		retaining = f.Connect(laptop.driver, north.driver, localPath, false)
	}
}

func TestPeerWithPendingHistorySendsWhatPrecedesIt(t *testing.T) {
	f, north, south, _ := newServers(t, deferEveryLog)
	for id := range 5 {
		f.writeNote(north, 100+id, 1)
	}
	_, err := south.ApplySnapshot(t.Context(), south.StageSnapshot(north.ExportRequested(snapshot.Request{Base: south.GetCoverage(), CanBackfill: true})))
	require.NoError(t, err)
	require.EqualValues(t, 5, south.GetGaps().CountCommits())
	f.writeNote(south, 200, 1)

	laptop := f.addNode("empty")
	end := f.Connect(laptop.driver, south.driver, localPath, true)
	require.True(t, f.RunUntil(time.Minute, end.IsClosed))
	require.NoError(t, end.Link.GetError())
	require.EqualValues(t, 5+1, laptop.GetGaps().CountCommits(), "the pending commits and their descendant")
	storetest.RequireConverged(south.Node, laptop.Node)
}

func TestSlowSnapshotsDoNotDelayAnother(t *testing.T) {
	t.Parallel()
	f, north, _, _ := newServers(t)
	for index := range 17 {
		f.Connect(f.addNode(fmt.Sprint("slow-", index)).driver, north.driver, tricklePath, false)
	}
	f.Run(3 * time.Second)
	end := f.Connect(f.addNode("fast").driver, north.driver, localPath, true)
	require.True(t, f.RunUntil(2*time.Second, end.IsClosed))
	require.NoError(t, end.Link.GetError())
}

func TestFullDiskEndsALinkOnlyAfterItsUpload(t *testing.T) {
	for _, isPeerFull := range []bool{false, true} {
		for _, isOneShot := range []bool{false, true} {
			f := newFleet(t, 1, 2)
			refuse := func([]*commit.Commit) error { return disk.ErrFull }
			f.write(0, 100, 20_000)
			f.write(1, 1, 10)
			if f.nodes[0].OnApply = refuse; isPeerFull {
				f.nodes[1].OnApply = refuse
			}
			end := f.Connect(f.nodes[0].Node, f.nodes[1].Node, ruralPath, isOneShot)
			require.True(t, f.RunUntil(30*time.Second, end.IsClosed))
			require.ErrorContains(t, end.Link.GetError(), disk.ErrFull.Error())
			require.Equal(t, !isPeerFull, f.nodes[0].Confirmed.Covers(f.nodes[0].GetLog()[100].Dot))
		}
	}
}

func TestHolderQueriesOfSeveralEpochsAreAllAnswered(t *testing.T) {
	f := newFleet(t, 1, 3)
	end := f.link(0, 1, replicationtest.Path{Delay: 300 * time.Millisecond})
	f.link(1, 2, localPath)
	var dots []causal.Dot
	for range 10 {
		f.nodes[0].OpenEpoch()
		dots = append(dots, f.nodes[0].Write(10).Dot)
	}
	f.nodes[0].NotifyCommit()
	f.Run(5 * time.Second)
	f.nodes[0].Step(func() {
		for _, dot := range dots {
			end.Link.QueryHolders(dot)
		}
	})
	f.Run(time.Second)
	for _, dot := range dots {
		require.Equal(t, []string{"node-1", "node-2"}, end.Link.ListHolders(dot))
	}
}

func TestPeerWithOnlyTheRowsIsNoHolder(t *testing.T) {
	f, north, _, _ := newServers(t, deferEveryLog)
	dot, laptop := f.writeNote(north, 100, 1), f.addNode("empty")
	end := f.Connect(laptop.driver, north.driver, narrowPath, false)
	require.True(t, f.RunUntil(time.Minute, func() bool { return len(laptop.GetGaps()) > 0 }))
	f.Run(time.Second)
	require.Empty(t, end.Peer.Link.ListHolders(dot))
	f.Run(time.Minute)
	require.Equal(t, []string{"empty"}, end.Peer.Link.ListHolders(dot))
}

func TestLinksThatOpenOnAStandingQueueDoNotMultiplyIt(t *testing.T) {
	t.Parallel()
	const laptopCount = 12
	f, uplink := newFleet(t, 1, 1+laptopCount), &replicationtest.Queue{BytesPerSecond: 32_000}
	f.write(0, 200, 20_000)
	for index := range laptopCount {
		f.link(1+index, 0, sitePath).Peer.Uplink = uplink
		f.Run(12 * time.Second)
	}
	f.Run(time.Minute)
	require.Less(t, uplink.GetDelay(f.Now), 6*time.Second, "the least windows alone queue for 4.6 s")
}

func TestDrainingLinkEndsOrReceivesDespiteSteadyWrites(t *testing.T) {
	for _, path := range []replicationtest.Path{ruralPath, narrowPath} {
		f := newFleet(t, 1, 2)
		f.write(0, 200, 20_000)
		written := f.nodes[1].Write(10).Dot
		f.nodes[1].NotifyCommit()
		f.nodes[0].OnApply = func([]*commit.Commit) error { return disk.ErrFull }
		end := f.link(0, 1, path)
		f.Run(2 * time.Second)
		require.False(t, end.IsClosed())
		f.nodes[0].OnApply = nil
		for range 40 * 50 {
			f.write(0, 1, 10)
			f.Run(20 * time.Millisecond)
		}
		require.True(t, end.IsClosed() || f.nodes[0].GetGraph().Covers(written))
	}
}

func TestSnapshotReturnsToAPeerThatIsNoLongerSlow(t *testing.T) {
	for _, isRecovered := range []bool{true, false} {
		f, north, south, laptop := newServers(t)
		for id := range 200 {
			f.writeNote(north, 100+id, 1000)
		}
		storetest.Sync(north.Node, south.Node)
		north.CollectAll()
		south.CollectAll()
		slowPath, timeout := replicationtest.Path{Delay: 50 * time.Millisecond, BytesPerSecond: 8000}, 15*time.Minute
		congested := f.Connect(laptop.driver, north.driver, slowPath, false)
		f.Run(3 * time.Second)
		f.Connect(laptop.driver, south.driver, slowPath, false)
		if f.Run(6 * time.Second); isRecovered {
			congested.Peer.Path, timeout = localPath, 45*time.Second
		}
		require.True(t, f.RunUntil(timeout, func() bool { return len(south.GetCoverage().ListMissing(laptop.GetCoverage())) == 0 }), "isRecovered=%t", isRecovered)
	}
}

func TestHistoryIsRequestedAgainAfterAnOutdatedRefusal(t *testing.T) {
	f, north, south, _ := newServers(t, deferEveryLog)
	for id := range 5 {
		f.writeNote(north, 100+id, 1)
	}
	_, err := south.ApplySnapshot(t.Context(), south.StageSnapshot(north.ExportRequested(snapshot.Request{Base: south.GetCoverage(), CanBackfill: true})))
	require.NoError(t, err)
	south.driver.NotifyCommit()
	laptop := f.addNode("empty")
	end := f.Connect(laptop.driver, south.driver, narrowPath, false)
	require.True(t, f.RunUntil(time.Minute, func() bool { return len(laptop.GetGaps()) > 0 }))
	end.Peer.Path = tricklePath
	f.Run(5 * time.Second)
	f.Connect(south.driver, north.driver, localPath, true)
	require.True(t, f.RunUntil(time.Minute, func() bool { return len(south.GetGaps()) == 0 }))
	require.True(t, f.RunUntil(5*time.Minute, func() bool { return len(laptop.GetGaps()) == 0 }))
}
