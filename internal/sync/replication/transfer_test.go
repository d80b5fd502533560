package replication_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/storage/derive"
	"meshdb/internal/sync/replication"
	"meshdb/internal/sync/replication/replicationtest"
)

func TestRuralLinkWithCutsStaysBusyAndRepeatsLittle(t *testing.T) {
	t.Parallel()
	const totalBytes = 20 << 20
	// TCP and TLS take two round trips before the protocol starts.
	const reconnectDelay = 450 * time.Millisecond
	for name, commitCount := range map[string]int{"many commits": 3000, "one commit": 1} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, 1, 2)
			f.write(1, commitCount, totalBytes/commitCount)
			f.write(0, 150, 10_000)
			sentBytes := 0
			for !f.haveConverged() {
				require.Less(t, f.Now, 10*time.Minute)
				f.Run(reconnectDelay)
				end := f.link(0, 1, ruralPath)
				f.RunUntil(30*time.Second-reconnectDelay, func() bool { return f.haveConverged() })
				end.Cut()
				sentBytes += end.Peer.SentBytes
			}
			busyFraction := totalBytes / float64(ruralPath.BytesPerSecond) / f.Now.Seconds()
			t.Logf("%.1f s, link %.1f%% busy with new data, %.2f%% extra bytes",
				f.Now.Seconds(), 100*busyFraction, 100*float64(sentBytes-totalBytes)/totalBytes)
			require.Greater(t, busyFraction, 0.9)
			require.Less(t, sentBytes, totalBytes*105/100)
		})
	}
}

func TestWindowGrowsToFillAFastLongLink(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 2)
	f.write(1, 3000, 10_000)
	f.link(0, 1, replicationtest.Path{Delay: 40 * time.Millisecond, BytesPerSecond: 12_500_000})
	f.requireConvergence(3500 * time.Millisecond)
}

func TestEachCommitCrossesOnceInAMesh(t *testing.T) {
	f := newFleet(t, 1, 8)
	for from := range f.nodes {
		for to := range from {
			f.link(from, to, replicationtest.Path{Delay: time.Duration(1+f.Random.IntN(80)) * time.Millisecond})
		}
	}
	for range 2000 {
		f.write(f.Random.IntN(len(f.nodes)), 1, 20)
		f.Run(time.Millisecond)
	}
	f.requireConvergence(time.Second)
	receivedCount := int64(0)
	for _, counted := range f.nodes {
		receivedCount += counted.Machine.GetTotals().Received
	}
	require.Equal(t, int64(2000*7), receivedCount)
}

func TestRequestMovesToAnotherNeighbour(t *testing.T) {
	t.Parallel()
	faults := map[string]func(f *fleet, first *replicationtest.End){
		"cut":     func(_ *fleet, first *replicationtest.End) { first.Cut() },
		"silent":  func(_ *fleet, first *replicationtest.End) { first.Drop() },
		"paused":  func(f *fleet, _ *replicationtest.End) { f.nodes[1].SetPaused(true) },
		"trickle": func(_ *fleet, first *replicationtest.End) { first.Peer.Path.BytesPerSecond = 30_000 },
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, 1, 3)
			f.write(1, 200, 10_000)
			f.sync(1, 2)
			first := f.link(0, 1, ruralPath)
			f.Run(time.Second)
			// The second neighbour's own commits depend on those requested from the first.
			f.write(2, 1000, 10_000)
			f.link(0, 2, localPath)
			injectFault(f, first)
			f.requireConvergence(5*time.Second, 0, 2)
		})
	}
}

func TestEquallySlowNeighboursDoNotTradeARequestForever(t *testing.T) {
	t.Parallel()
	const totalBytes = 20_000_000
	f := newFleet(t, 1, 4)
	f.write(1, 2000, totalBytes/2000)
	f.sync(1, 2)
	f.sync(1, 3)
	ends := []*replicationtest.End{f.link(0, 1, ruralPath), f.link(0, 2, ruralPath), f.link(0, 3, ruralPath)}
	f.requireConvergence(100 * time.Second)
	require.Less(t, countBytes(ends[0])+countBytes(ends[1])+countBytes(ends[2]), totalBytes*11/10)
}

func TestSlowPeerDelaysNobodyAndGrowsNoQueue(t *testing.T) {
	f := newFleet(t, 1, 3)
	f.write(2, 200, 10_000)
	slow := f.link(2, 0, replicationtest.Path{Delay: 100 * time.Millisecond, BytesPerSecond: 20_000})
	f.link(1, 0, localPath)
	for range 200 {
		written := f.nodes[1].Write(50_000)
		f.nodes[1].NotifyCommit()
		f.Run(100 * time.Millisecond)
		require.True(t, f.nodes[0].GetGraph().Covers(written.Dot))
	}
	require.False(t, slow.IsClosed())
	require.Less(t, slow.Peer.SentBytes, 20*20_000+100_000)
}

func TestBacklogIsAppliedInLargeBoundedBatches(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 2)
	f.write(1, 2200, 100_000)
	end := f.link(0, 1, localPath)
	appliedBytes, maxBatchBytes := 0, 0
	f.nodes[0].OnDecode = func() { f.Run(time.Second) }
	f.nodes[0].OnApply = func(added []*commit.Commit) error {
		// Only the store is slow: the network and the decoders run on.
		f.Run(5 * time.Second)
		require.Less(t, end.Peer.SentBytes-appliedBytes, (80+14)<<20)
		appliedBytes, maxBatchBytes = appliedBytes+len(added)*100_000, max(maxBatchBytes, len(added)*100_000)
		return nil
	}
	f.requireConvergence(time.Minute)
	require.InDelta(t, 72<<20, maxBatchBytes, 1<<20)
}

func TestLargeApplyTakesSegmentsThatArriveWhileItDecodes(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 2)
	f.write(1, 600, 100_000)
	f.link(0, 1, replicationtest.Path{Delay: time.Millisecond, BytesPerSecond: 200 << 20})
	var commitCounts []int
	f.nodes[0].OnDecode = func() { f.Run(time.Second) }
	f.nodes[0].OnApply = func(added []*commit.Commit) error {
		commitCounts = append(commitCounts, len(added))
		return nil
	}
	f.requireConvergence(time.Minute)
	require.Equal(t, []int{600}, commitCounts)
}

func TestSegmentsThatAnApplyDidNotTakeSurviveACut(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 2)
	f.write(1, 600, 100_000)
	end := f.link(0, 1, replicationtest.Path{Delay: time.Millisecond, BytesPerSecond: 200 << 20})
	applyCount := 0
	f.nodes[0].OnApply = func([]*commit.Commit) error {
		if applyCount++; applyCount == 1 {
			f.Run(time.Second)
			end.Cut()
			f.Run(time.Second)
		}
		return nil
	}
	f.requireConvergence(time.Minute)
	require.Equal(t, 2, applyCount)
}

func TestSlowResponseIsAppliedEarlyAndThenInLargerBatches(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 2)
	f.write(1, 3000, 10_000)
	start := f.Now
	f.link(0, 1, ruralPath)
	var applyTimes []time.Duration
	f.nodes[0].OnApply = func([]*commit.Commit) error {
		applyTimes = append(applyTimes, f.Now-start)
		return nil
	}
	f.requireConvergence(3 * time.Minute)
	require.Less(t, applyTimes[0], 5*time.Second)
	require.Less(t, len(applyTimes), 25)
	for index := 1; index < len(applyTimes); index++ {
		require.Less(t, applyTimes[index]-applyTimes[index-1], 12*time.Second)
	}
}

func TestRefusedCommitEndsOnlyItsLink(t *testing.T) {
	f := newFleet(t, 1, 4)
	for index := 1; index < 4; index++ {
		f.write(index, 1, 10)
	}
	refused, hasSharedBatch := f.nodes[2].GetLog()[1].Dot, false
	f.nodes[0].OnApply = func(added []*commit.Commit) error {
		f.Run(time.Second)
		if !slices.ContainsFunc(added, func(offered *commit.Commit) bool { return offered.Dot == refused }) {
			return nil
		}
		hasSharedBatch = hasSharedBatch || len(added) > 1
		return derive.ErrInvalidCommit
	}
	ends := []*replicationtest.End{f.link(0, 1, localPath), f.link(0, 2, sitePath), f.link(0, 3, sitePath)}
	f.requireConvergence(time.Minute, 0, 1, 3)
	require.True(t, f.RunUntil(time.Minute, ends[1].IsClosed))
	require.True(t, hasSharedBatch)
	require.ErrorIs(t, ends[1].Link.GetError(), derive.ErrInvalidCommit)
	require.False(t, ends[0].IsClosed() || ends[2].IsClosed())
}

func TestInvalidMessagesEndTheLinkAndChangeNothing(t *testing.T) {
	replaceItem := func(getItem func(original []byte) []byte) func(*replication.Data) replication.Message {
		return func(data *replication.Data) replication.Message {
			item := getItem(bytes.Clone(data.Bytes))
			return &replication.Data{ID: data.ID, Digest: xxhash.Sum64(item), Length: uint64(len(item)), Bytes: item}
		}
	}
	replaceCommit := func(change func(*commit.Commit)) func(*replication.Data) replication.Message {
		return replaceItem(func(item []byte) []byte {
			commits, err := replication.SplitSegment(item).Decode()
			require.NoError(t, err)
			change(&commits[0])
			commits[0].Seal(commits[0].PreviousHash, commit.HashBody(commits[0].Body))
			return replication.EncodeSegment(commit.EncodeSegment(commits))
		})
	}
	send := func(message replication.Message) func(*replication.Data) replication.Message {
		return func(*replication.Data) replication.Message { return message }
	}
	cases := map[string]func(*replication.Data) replication.Message{
		"does not match its digest": func(data *replication.Data) replication.Message { data.Digest++; return data },
		"do not continue an item":   func(data *replication.Data) replication.Message { data.Offset++; return data },
		"is above the limit":        func(data *replication.Data) replication.Message { data.Length = 1 << 40; return data },
		"exceed the credit":         replaceItem(func([]byte) []byte { return make([]byte, 1<<20) }),
		"invalid segment":           replaceItem(func(item []byte) []byte { item[len(item)-3]++; return item }),
		"not the next ones":         replaceCommit(func(changed *commit.Commit) { changed.Dot.Epoch++ }),
		"not announced before it":   replaceCommit(func(changed *commit.Commit) { changed.Parents = []causal.Dot{{Epoch: 5, Sequence: 5}} }),
		"unexpected Hello":          send(&replication.Hello{Version: replication.ProtocolVersion}),
		"names no commit":           send(&replication.LogRequest{ID: 1}),
		"was not announced":         send(&replication.LogRequest{ID: 1, Ranges: []causal.Range{{Epoch: 1, First: 1, Last: 2}}}),
	}
	for expectedError, replace := range cases {
		t.Run(expectedError, func(t *testing.T) {
			f := newFleet(t, 1, 2)
			f.write(1, 1, 100)
			end := f.link(0, 1, localPath)
			end.Peer.Rewrite = func(message replication.Message) replication.Message {
				if data, isData := message.(*replication.Data); isData {
					return replace(data)
				}
				return message
			}
			require.True(t, f.RunUntil(time.Second, end.Peer.IsClosed))
			require.ErrorContains(t, end.Link.GetError(), expectedError)
			require.ErrorContains(t, end.Peer.Link.GetError(), expectedError)
			require.Len(t, f.nodes[0].GetLog(), 1)
			require.NoError(t, f.sync(0, 1).Link.GetError())
			require.True(t, f.haveConverged())
		})
	}
}

func TestRunsAreDeterministic(t *testing.T) {
	describeRun := func() string {
		f := runRandomFleet(t, 7)
		return fmt.Sprint(f.Now, f.countDuplicates(), f.Random.Uint64())
	}
	require.Equal(t, describeRun(), describeRun())
}

func TestEqualRequestsShareOneRead(t *testing.T) {
	f := newFleet(t, 1, 16)
	for laptop := 1; laptop < len(f.nodes); laptop++ {
		f.link(laptop, 0, localPath)
	}
	f.Run(time.Second)
	f.write(0, 10, 100)
	f.requireConvergence(time.Second)
	require.Equal(t, 1, f.nodes[0].ReadCount)
}
