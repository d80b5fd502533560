package replication_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"meshdb/internal/model/commit"
	"meshdb/internal/sync/replication"
	"meshdb/internal/sync/replication/replicationtest"
)

// connectMesh links the nodes from first on to each other, through an uplink for each.
func (f *fleet) connectMesh(first, bytesPerSecond int) (uplinks []*replicationtest.Queue) {
	for from := range f.nodes {
		uplinks = append(uplinks, &replicationtest.Queue{BytesPerSecond: bytesPerSecond})
		for to := first; to < from; to++ {
			end := f.link(from, to, sitePath)
			end.Uplink, end.Peer.Uplink = uplinks[from], uplinks[to]
		}
	}
	f.Run(time.Second)
	return uplinks
}

func TestSourceUploadsABacklogAboutOnce(t *testing.T) {
	const totalBytes, bytesPerSecond = 4_000_000, 250_000
	f := newFleet(t, 1, 7)
	uplinks := f.connectMesh(1, bytesPerSecond)
	f.write(0, 200, totalBytes/200)
	applyCount := 0
	f.nodes[6].OnApply = func([]*commit.Commit) error { applyCount++; return nil }
	f.link(0, 1, localPath)
	f.requireConvergence(totalBytes / bytesPerSecond * time.Second * 5 / 4)
	require.Less(t, uplinks[1].ByteCount, int64(totalBytes*5/4))
	require.Less(t, f.countDuplicates(), int64(5*200/50))
	require.LessOrEqual(t, applyCount, 2)
	for _, server := range f.nodes[1:] {
		require.Zero(t, server.ReadCount)
	}
}

func TestLaptopMergesItsBacklogBeforeItsSiblingsEdits(t *testing.T) {
	const backlogCommitCount = 150
	f := newFleet(t, 1, 4)
	server, laptop := f.nodes[1], f.nodes[2]
	f.write(0, 100, 20_000)
	f.write(1, backlogCommitCount, 20_000)
	f.link(3, 1, sitePath) // the server relays a segment only if a neighbour lacks it
	f.requireConvergence(time.Minute, 1, 3)
	var batchSizes []int
	laptop.OnApply = func(added []*commit.Commit) error { batchSizes = append(batchSizes, len(added)); return nil }
	server.OnApply = func([]*commit.Commit) error {
		server.OnApply = nil
		f.link(2, 1, localPath)
		f.Run(5 * time.Second)
		require.Equal(t, []int{backlogCommitCount, 100}, batchSizes)
		return nil
	}
	f.link(0, 1, localPath)
	f.requireConvergence(time.Minute)
}

func TestLateLaptopFetchesItsBacklogFromItsSite(t *testing.T) {
	f := newFleet(t, 1, 3)
	f.write(0, 100, 20_000)
	f.sync(1, 0)
	fallback := f.ConnectWithOptions(f.nodes[2].Node, f.nodes[0].Node, sitePath, replication.LinkOptions{IsSiteFallback: true})
	f.Run(500 * time.Millisecond)
	f.link(1, 2, localPath)
	f.requireConvergence(time.Second)
	f.Run(time.Second)
	require.Zero(t, fallback.Link.GetCounts().Received)
	f.write(0, 1, 10)
	f.requireConvergence(time.Second)
}

func TestRelayedCommitsAreNotConfirmedBeforeTheyAreDurable(t *testing.T) {
	f := newFleet(t, 1, 3)
	f.link(1, 2, sitePath)
	f.Run(time.Second)
	written := f.nodes[0].Write(100_000).Dot
	f.nodes[1].OnApply = func([]*commit.Commit) error {
		f.Run(5 * time.Second)
		require.True(t, f.nodes[2].GetGraph().Covers(written))
		require.False(t, f.nodes[0].Confirmed.Covers(written))
		return nil
	}
	f.link(0, 1, localPath)
	f.requireConvergence(time.Minute)
}

func TestSwarmSurvivesTheDeathOfItsSourceAtAnyTime(t *testing.T) {
	t.Parallel()
	for delay := time.Duration(0); delay < 5*time.Second; delay += 5*time.Millisecond + delay/2 {
		f := newFleet(t, 1, 6)
		f.connectMesh(1, 250_000)
		f.write(0, 100, 12_000)
		f.link(0, 1, localPath)
		f.Run(delay)
		f.nodes[1].SetPaused(true)
		f.link(0, 2, localPath)
		f.requireConvergence(14*time.Second, 0, 2, 3, 4, 5)
		// The laptop rebuilds the segments, so all nodes keep their blocks.
		require.Less(t, f.countDuplicates(), int64(4*100/50), "delay %s", delay)
	}
}

func TestSegmentThatCannotBeRebuiltIsReadFromTheLog(t *testing.T) {
	f := newFleet(t, 1, 3)
	f.connectMesh(1, 250_000)
	f.write(0, 100, 12_000)
	f.link(0, 1, localPath)
	f.Run(time.Second)
	f.nodes[1].SetPaused(true)
	requestCount := 0
	f.link(0, 2, localPath).Peer.Rewrite = func(message replication.Message) replication.Message {
		if request, isRequest := message.(*replication.RebuildRequest); isRequest {
			altered := *request
			altered.Length++
			requestCount++
			return &altered
		}
		return message
	}
	f.requireConvergence(5*time.Second, 0, 2)
	require.Equal(t, 3, requestCount, "one request for each segment")
}

func TestQuietLaptopNoticesTheDeathOfItsRelay(t *testing.T) {
	f := newFleet(t, 1, 3)
	f.connectMesh(1, 50_000)
	f.write(0, 100, 12_000)
	end := f.link(0, 1, localPath)
	f.Run(10 * time.Second)
	f.nodes[1].SetPaused(true)
	f.Run(2300 * time.Millisecond)
	require.False(t, end.Link.IsResponsive())
}

// The relay loses its memory after each number of events in turn, and the laptop is never seen again.
func TestRelayCrashLosesNoConfirmedCommit(t *testing.T) {
	t.Parallel()
	heldCrashCount := 0
	for eventCount, isComplete := 0, false; !isComplete; eventCount++ {
		f := newFleet(t, 1, 3)
		laptop, relay := f.nodes[0], f.nodes[1]
		f.write(0, 2, 20_000)
		ends := []*replicationtest.End{f.link(1, 2, sitePath)}
		f.Run(time.Second)
		ends = append(ends, f.link(0, 1, localPath))
		remainingCount := eventCount
		f.RunUntil(time.Minute, func() bool { remainingCount--; return remainingCount < 0 })
		if isComplete = f.haveConverged(); relay.Machine.CountHeldBytes() > 0 && len(relay.GetLog()) == 1 {
			heldCrashCount++
		}
		relay.SetPaused(true)
		f.Run(100 * time.Millisecond)
		for _, end := range ends {
			end.Cut()
		}
		relay.Node = f.AddNode(relay.Name, relay.MemoryReplica)
		f.link(1, 2, sitePath)
		f.write(1, 1, 10)
		f.requireConvergence(5*time.Second, 1, 2)
		for _, written := range laptop.GetLog() {
			require.True(t, !laptop.Confirmed.Covers(written.Dot) || relay.GetGraph().Covers(written.Dot), "crash after %d events", eventCount)
		}
	}
	require.Positive(t, heldCrashCount)
}

func TestRelayMemoryIsBoundedWhileItsMergeIsStalled(t *testing.T) {
	t.Parallel()
	const totalBytes = 200 << 20
	f := newFleet(t, 1, 3)
	f.link(1, 2, localPath)
	f.Run(time.Second)
	f.write(0, 400, totalBytes/400)
	slow := f.nodes[2]
	slow.OnApply = func([]*commit.Commit) error {
		slow.OnApply = nil
		f.requireConvergence(time.Minute, 0, 1)
		f.Run(time.Minute)
		require.InDelta(t, 104<<20, slow.Machine.CountHeldBytes(), 25<<20, "80 MiB of whole segments, and up to 48 MiB of partial ones")
		return nil
	}
	f.link(0, 1, localPath)
	f.requireConvergence(5 * time.Minute)
}

func TestSlowSourceDoesNotDelayTheMergeOfAnother(t *testing.T) {
	f := newFleet(t, 1, 5)
	f.connectMesh(2, 1_000_000)[2].BytesPerSecond = 50_000
	f.write(0, 100, 20_000)
	f.write(1, 50, 20_000)
	f.link(0, 2, localPath)
	f.link(1, 3, localPath)
	last := f.nodes[1].GetLog()[50].Dot
	require.True(t, f.RunUntil(3*time.Second, func() bool { return f.nodes[4].GetGraph().Covers(last) }))
}

func TestFreshCommitPassesTheDescendantsOfBulkData(t *testing.T) {
	for _, isRelayed := range []bool{false, true} {
		f := newFleet(t, 1, 3)
		f.write(0, 500, 10_000)
		if !isRelayed {
			f.sync(0, 1)
		}
		f.link(2, 1, ruralPath)
		f.Run(time.Second)
		f.link(0, 1, localPath)
		other := replicationtest.NewMemoryReplica("other", f.Random)
		for range 5 {
			for range 20 {
				f.write(1, 1, 100)
				f.Run(100 * time.Millisecond)
			}
			fresh := other.Write(100)
			f.nodes[1].Add(fresh)
			f.write(1, 1, 100)
			require.True(t, f.RunUntil(time.Second, func() bool { return f.nodes[2].GetGraph().Covers(fresh.Dot) }))
		}
		require.False(t, f.haveConverged())
		f.requireConvergence(time.Minute)
		require.Zero(t, f.countDuplicates())
	}
}

func TestCorruptBlockIsReplacedFromTheLog(t *testing.T) {
	f := newFleet(t, 1, 3)
	f.link(1, 2, sitePath).Rewrite = func(message replication.Message) replication.Message {
		if block, isBlock := message.(*replication.Block); isBlock {
			return &replication.Block{BlockID: block.BlockID, Bytes: make([]byte, len(block.Bytes))}
		}
		return message
	}
	f.Run(time.Second)
	f.write(0, 10, 100_000)
	f.link(0, 1, localPath)
	f.requireConvergence(time.Minute)
	require.Positive(t, f.nodes[1].ReadCount)
}

func TestFreshCommitPassesBulkData(t *testing.T) {
	f := newFleet(t, 1, 2)
	f.write(1, 300, 10_000)
	f.link(0, 1, ruralPath)
	f.Run(3 * time.Second)
	fresh := replicationtest.NewMemoryReplica("other", f.Random).Write(100)
	f.nodes[1].Add(fresh)
	f.nodes[1].NotifyCommit()
	require.True(t, f.RunUntil(time.Second, func() bool { return f.nodes[0].GetGraph().Covers(fresh.Dot) }))
	require.False(t, f.haveConverged())
}

func TestBothDirectionsOfASlowLinkStayBusyAfterSlowStart(t *testing.T) {
	t.Parallel()
	for _, rates := range [][2]int{{32_000, 32_000}, {8_000, 32_000}, {8_000, 250_000}} {
		f := newFleet(t, 1, 2)
		f.write(0, 100, rates[0])
		f.write(1, 100, rates[1])
		end := f.link(0, 1, replicationtest.Path{Delay: 300 * time.Millisecond, BytesPerSecond: rates[0]})
		end.Peer.Path.BytesPerSecond = rates[1]
		f.Run(15 * time.Second)
		for _, sender := range []*replicationtest.End{end, end.Peer} {
			sentBytes, doneBytes := sender.SentBytes, sender.Peer.Link.GetProgress().Receiving.DoneBytes
			f.Schedule(time.Minute, func() {
				capacity := float64(60 * sender.Path.BytesPerSecond)
				busyFraction := float64(sender.SentBytes-sentBytes) / capacity
				payloadFraction := float64(sender.Peer.Link.GetProgress().Receiving.DoneBytes-doneBytes) / capacity
				t.Logf("%d of %v bytes a second: %.1f%% busy, %.1f%% with commits", sender.Path.BytesPerSecond, rates, 100*busyFraction, 100*payloadFraction)
				require.Greater(t, busyFraction, 0.9)
				// The slow direction also carries the credits of the fast one.
				require.Greater(t, payloadFraction, 0.85)
			})
		}
		f.Run(time.Minute)
	}
}
