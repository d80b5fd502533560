package replication_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/sync/replication"
)

func TestOneShotSyncConfirmsBothSides(t *testing.T) {
	f := newFleet(t, 1, 2)
	f.write(0, 3, 10)
	f.write(1, 5, 10)
	end := f.sync(0, 1)
	require.NoError(t, end.Link.GetError())
	require.True(t, f.haveConverged())
	require.Equal(t, replication.Counts{Sent: 3, Received: 5}, end.Link.GetCounts())
	for _, confirmed := range f.nodes {
		graph := confirmed.GetGraph()
		require.Equal(t, graph.SelectAll().ToCoverage(), confirmed.Confirmed)
	}
	require.Equal(t, f.nodes[0].GetGraph().GetVector(), end.Link.GetConfirmed())
}

func TestOneShotSyncEndsUnderLoad(t *testing.T) {
	f := newFleet(t, 1, 2)
	f.write(1, 100, 10_000)
	var writeContinuously func()
	writeContinuously = func() {
		f.write(0, 1, 10)
		f.write(1, 1, 10)
		f.Schedule(time.Millisecond, writeContinuously)
	}
	writeContinuously()
	require.NoError(t, f.sync(0, 1).Link.GetError())
	require.True(t, f.nodes[0].GetGraph().Covers(f.nodes[1].GetLog()[101].Dot))
}

func TestRestartsDoNotGrowTheComparison(t *testing.T) {
	measure := func(restartCount int) int {
		f := newFleet(t, 1, 3)
		for range restartCount {
			f.nodes[0].OpenEpoch()
			f.write(0, 1, 10)
		}
		f.sync(0, 1)
		f.sync(1, 2)
		f.nodes[0].OpenEpoch()
		f.write(0, 1, 10)
		end := f.sync(2, 0)
		require.True(t, f.haveConverged(0, 2))
		return countBytes(end)
	}
	require.InDelta(t, measure(1), measure(500), 10)
}

func TestReconnectionSendsOnlyChangedEntries(t *testing.T) {
	f := newFleet(t, 1, 200)
	for index := 2; index < len(f.nodes); index++ {
		written := f.nodes[index].Write(10)
		f.nodes[0].Add(written)
		f.nodes[1].Add(written)
	}
	require.Greater(t, countBytes(f.sync(0, 1)), 2*198*17)
	f.nodes[0].Add(f.nodes[2].Write(10))
	require.Less(t, countBytes(f.sync(0, 1)), 800)
	require.True(t, f.haveConverged(0, 1))
}

func TestForksOfOneEpochConverge(t *testing.T) {
	f := newFleet(t, 1, 3)
	original := f.nodes[0]
	shared := original.Write(10)
	f.write(0, 2, 10)
	original.OpenEpoch()
	f.write(0, 1, 10)
	// A restored copy continues the first commit, through two epochs that the original has not heard of.
	f.nodes[1].Add(shared)
	previous := shared.Dot
	for _, epoch := range []causal.Epoch{7, 8} {
		forked := &commit.Commit{Header: commit.Header{Dot: causal.Dot{Epoch: epoch, Sequence: 1}, Node: original.Name, Continues: previous}}
		forked.Seal(causal.Hash{}, commit.HashBody(nil))
		f.nodes[1].Add(forked)
		previous = forked.Dot
	}
	require.Equal(t, replication.Counts{Sent: 3, Received: 2}, f.sync(0, 1).Link.GetCounts())
	require.Equal(t, replication.Counts{Received: 6}, f.sync(2, 1).Link.GetCounts())
	require.True(t, f.haveConverged())
}

func TestDifferentCommitsUnderOneIDAreReported(t *testing.T) {
	f := newFleet(t, 1, 2)
	different := *f.nodes[0].Write(10)
	different.Message = "different"
	different.Seal(different.PreviousHash, commit.HashBody(different.Body))
	f.nodes[1].Add(&different)
	end := f.sync(0, 1)
	require.ErrorIs(t, end.Link.GetError(), commit.ErrHashMismatch)
	require.ErrorContains(t, end.Link.GetError(), different.Dot.String())
}

func TestIdleLinkCostsUnderAMegabyteADay(t *testing.T) {
	f := newFleet(t, 1, 2)
	end := f.link(0, 1, sitePath)
	f.Run(24 * time.Hour)
	require.False(t, end.IsClosed())
	// Each message is a packet with an acknowledgement, at 72 bytes of IPv6 and TCP headers each.
	packetBytes := (end.SentMessageCount + end.Peer.SentMessageCount) * 2 * 72
	t.Logf("%d bytes a day", countBytes(end)+packetBytes)
	require.Less(t, countBytes(end)+packetBytes, 1_000_000)
}

func TestSilentPeerIsDetected(t *testing.T) {
	f := newFleet(t, 1, 2)
	end := f.link(0, 1, sitePath)
	f.Run(time.Hour)
	f.write(1, 1, 10)
	f.requireConvergence(time.Second)
	end.Drop()
	require.True(t, f.RunUntil(6*time.Second, func() bool { return !end.Link.IsResponsive() }))
	require.True(t, f.RunUntil(15*time.Second, end.IsClosed))
	require.ErrorIs(t, end.Link.GetError(), replication.ErrTimeout)
}

func TestDiallerDetectsASilentOutageOfAnIdleLink(t *testing.T) {
	for idleDuration, maxDelay := range map[time.Duration]time.Duration{25 * time.Second: 6 * time.Second, 59 * time.Minute: 6 * time.Second, 2 * time.Hour: 34 * time.Second} {
		f := newFleet(t, 1, 2)
		end := f.link(0, 1, sitePath)
		isUnresponsive := func() bool { return !end.Link.IsResponsive() }
		require.False(t, f.RunUntil(idleDuration, isUnresponsive))
		end.Drop()
		require.True(t, f.RunUntil(maxDelay, isUnresponsive), "idle for %s", idleDuration)
	}
}

func TestProbeAfterSleepDetectsOnlyALostConnection(t *testing.T) {
	f := newFleet(t, 1, 3)
	lost, intact := f.link(0, 1, sitePath), f.link(0, 2, sitePath)
	f.Run(time.Hour)
	lost.Drop()
	f.nodes[0].Step(f.nodes[0].Machine.ProbeLinks)
	require.True(t, f.RunUntil(600*time.Millisecond, func() bool { return !lost.Link.IsResponsive() }))
	require.False(t, f.RunUntil(time.Minute, func() bool { return !intact.Link.IsResponsive() }))
}

func TestHolderQueryBypassesTheAnnouncementInterval(t *testing.T) {
	f := newFleet(t, 1, 3)
	end := f.link(0, 1, localPath)
	f.link(1, 2, localPath)
	f.Run(time.Second)
	var dot causal.Dot
	query := func() { f.nodes[0].Step(func() { end.Link.QueryHolders(dot) }) }
	for range 20 {
		dot = f.nodes[0].Write(10).Dot
		f.nodes[0].NotifyCommit()
		query()
		require.True(t, f.RunUntil(15*time.Millisecond, func() bool { return len(end.Link.ListHolders(dot)) > 0 }))
	}
	f.Run(time.Second)
	query()
	f.Run(5 * time.Millisecond)
	require.Equal(t, []string{"node-1", "node-2"}, end.Link.ListHolders(dot))
}
