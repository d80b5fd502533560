package replication_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"meshdb/internal/model/commit"
	"meshdb/internal/sync/replication/replicationtest"
)

// waitingReplica runs the network while an Apply waits for more batches.
type waitingReplica struct {
	*replicationtest.MemoryReplica
	network *replicationtest.Network
}

func (r waitingReplica) ApplyArriving(ctx context.Context, batches []commit.Batch, takeMore func() []commit.Batch) (commit.ApplyResult, error) {
	isComplete := false
	go func() {
		for more := takeMore(); len(more) > 0; more = takeMore() {
			batches = append(batches, more...)
		}
		isComplete = true
	}()
	r.network.RunUntil(time.Minute, func() bool { synctest.Wait(); return isComplete })
	return r.MemoryReplica.ApplyArriving(ctx, batches, takeMore)
}

func recordBatchSizes(replica *replicationtest.MemoryReplica) *[]int {
	var commitCounts []int
	replica.OnApply = func(added []*commit.Commit) error { commitCounts = append(commitCounts, len(added)); return nil }
	return &commitCounts
}

func TestLargeApplyWaitsOnlyWhileItsResponseArrives(t *testing.T) {
	const commitCount = 80
	for _, doesStall := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			f := newFleet(t, 1, 1)
			f.write(0, commitCount, 550_000)
			replica := waitingReplica{replicationtest.NewMemoryReplica("laptop", f.Random), f.Network}
			batchSizes, laptop := recordBatchSizes(replica.MemoryReplica), f.AddNode("laptop", replica)
			laptop.Machine.AllowBlockingTasks()
			end := f.Connect(laptop, f.nodes[0].Node, replicationtest.Path{Delay: time.Millisecond, BytesPerSecond: 10_000_000}, false)
			if doesStall {
				f.Schedule(4*time.Second, end.Drop)
			}
			require.True(t, f.RunUntil(time.Minute, func() bool { return len(*batchSizes) > 0 }))
			require.Less(t, f.Now, 5*time.Second)
			require.Equal(t, doesStall, (*batchSizes)[0] < commitCount)
			end.Cut()
			f.Run(time.Second) // ends the goroutine that reads the response
		})
	}
}

func TestLaptopsThatReturnTogetherShareAMerge(t *testing.T) {
	f := newFleet(t, 1, 4)
	batchSizes := recordBatchSizes(f.nodes[0].MemoryReplica)
	for index := 1; index < len(f.nodes); index++ {
		f.write(index, 10, 100_000)
		f.link(index, 0, replicationtest.Path{Delay: time.Millisecond, BytesPerSecond: 4_000_000})
		f.Run(200 * time.Millisecond)
	}
	f.requireConvergence(2 * time.Second)
	require.Equal(t, []int{30}, *batchSizes)
}

func TestLaptopWithTwoLinksFetchesNothingElseWhileItMergesItsBacklog(t *testing.T) {
	t.Parallel()
	const backlogCommitCount = 64
	f := newFleet(t, 1, 3)
	laptop := f.nodes[1]
	f.write(0, backlogCommitCount, 550_000)
	f.write(2, 10, 100_000)
	laptop.OnDecode = func() {
		laptop.OnDecode = nil
		f.link(2, 0, localPath)
		f.Run(2 * time.Second)
		require.True(t, f.haveConverged(0, 2))
		require.EqualValues(t, backlogCommitCount, laptop.Machine.GetTotals().Received)
	}
	f.link(1, 0, localPath)
	require.NoError(t, f.sync(1, 0).Link.GetError())
	f.requireConvergence(time.Second)
}
