package replication_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
	"meshdb/internal/sync/replication/replicationtest"
	"meshdb/internal/sync/statesync"
)

// countingReplica counts the calls that a slow link causes.
type countingReplica struct {
	*statesync.Replica
	abbreviationCount, stagedCount, mergeCount, failureCount int
}

func (r *countingReplica) AbbreviateSegment(segment *commit.Segment, dictionary *commit.Dictionary) (*commit.Segment, error) {
	r.abbreviationCount++
	return r.Replica.AbbreviateSegment(segment, dictionary)
}

func (r *countingReplica) ApplyArriving(ctx context.Context, batches []commit.Batch, takeMore func() []commit.Batch) (commit.ApplyResult, error) {
	r.mergeCount++
	return r.Replica.ApplyArriving(ctx, batches, takeMore)
}

func (r *countingReplica) StageSegment(batch commit.Batch) (*commit.Segment, error) {
	expanded, err := r.Replica.StageSegment(batch)
	if r.stagedCount++; err != nil {
		r.failureCount++
	}
	return expanded, err
}

type storeNode struct {
	*storetest.Node
	driver  *replicationtest.Node
	counter *countingReplica
}

const backlogSegmentCount = 8

var narrowPath = replicationtest.Path{Delay: 50 * time.Millisecond, BytesPerSecond: 32_000}

// newBacklog returns a server, and laptops that lack its last backlogSegmentCount segments. Most of their bytes are
// foreign keys. With hasLateParents, the referenced rows are inserted last.
func newBacklog(t *testing.T, network *replicationtest.Network, laptopCount int, hasLateParents bool) (server storeNode, laptops []storeNode) {
	const columnCount, rowCount = 20, 200
	addNode := func(name string) storeNode {
		added := storetest.NewNode(t, name, func(options *store.Options) { options.MinDeferredWeight = 1 << 15 })
		counter := &countingReplica{Replica: added.Replica}
		return storeNode{added, network.AddNode(name, counter), counter}
	}
	server = addNode("server")
	var columns, foreignKeys []string
	for index := range columnCount {
		columns = append(columns, fmt.Sprintf("c%d CHAR(36)", index))
		foreignKeys = append(foreignKeys, fmt.Sprintf("ALTER TABLE children ADD FOREIGN KEY (c%d) REFERENCES parents (id)", index))
	}
	server.ChangeSchema(`CREATE TABLE parents (id CHAR(36) PRIMARY KEY); CREATE TABLE padding (id INT PRIMARY KEY, content LONGBLOB);
		CREATE TABLE children (id INT PRIMARY KEY, ` + strings.Join(columns, ", ") + ")")
	parents := make([]any, columnCount*rowCount)
	for index := range parents {
		parents[index] = fmt.Sprintf("%08x-%04x-%04x-%04x-%012x", network.Random.Uint32(), network.Random.IntN(1<<16), network.Random.IntN(1<<16),
			network.Random.IntN(1<<16), network.Random.Uint64()>>16)
	}
	insertParents := func(writer *storetest.Writer) {
		for _, id := range parents {
			writer.Insert("parents", id)
		}
	}
	if !hasLateParents {
		server.Write(insertParents)
	}
	for index := range laptopCount {
		laptops = append(laptops, addNode(fmt.Sprint("laptop-", index)))
		laptops[index].Pull(server.Node)
		laptops[index].driver.NotifyCommit()
	}
	for segment := range backlogSegmentCount {
		// The padding gives the commit a segment of its own, which is long enough to resume when it is abbreviated.
		padding := make([]byte, 4<<20)
		for index := range 25_000 {
			padding[index] = byte(network.Random.Uint32())
		}
		server.Write(func(writer *storetest.Writer) {
			writer.Insert("padding", segment, padding)
			for row := range rowCount {
				writer.Insert("children", append([]any{segment*rowCount + row}, parents[row*columnCount:][:columnCount]...)...)
			}
		})
	}
	if hasLateParents {
		server.Write(insertParents)
	}
	server.ChangeSchema(strings.Join(foreignKeys, "; "))
	server.driver.NotifyCommit()
	return server, laptops
}

func TestOnlySlowLinksAbbreviateAndShareTheWork(t *testing.T) {
	t.Parallel()
	network := replicationtest.NewNetwork(1)
	server, laptops := newBacklog(t, network, 3, false)
	fast := network.Connect(laptops[0].driver, server.driver, localPath, true)
	require.True(t, network.RunUntil(time.Minute, fast.IsClosed))
	require.Zero(t, server.counter.abbreviationCount)

	slow := network.Connect(laptops[1].driver, server.driver, narrowPath, true)
	require.True(t, network.RunUntil(time.Minute, slow.IsClosed))
	require.Less(t, slow.Peer.SentBytes, fast.Peer.SentBytes/2)
	require.Equal(t, 1, laptops[1].counter.mergeCount)

	// Each later connection is too short for a whole segment, so it must resume one. Stored segments would take twice as many.
	connectionCount := 0
	for duration, isDone := 5*time.Second, false; !isDone; duration = 700 * time.Millisecond {
		require.Less(t, connectionCount, 30)
		end := network.Connect(laptops[2].driver, server.driver, narrowPath, true)
		isDone = network.RunUntil(duration, end.IsClosed)
		end.Cut()
		network.Run(time.Second)
		connectionCount++
	}
	require.Equal(t, backlogSegmentCount, server.counter.abbreviationCount, "once for the schema change, and for each segment but the first")
	for _, laptop := range laptops {
		require.Zero(t, laptop.counter.failureCount)
		require.Equal(t, server.GetCoverage(), laptop.GetCoverage())
	}
	storetest.RequireConverged(server.Node, laptops[2].Node)
}

func TestStagedSegmentsSurviveAPowerLoss(t *testing.T) {
	t.Parallel()
	const stagedCount = backlogSegmentCount - 3
	network := replicationtest.NewNetwork(1)
	server, laptops := newBacklog(t, network, 1, false)
	laptop := laptops[0]
	before := laptop.GetCoverage()
	interrupted := network.Connect(laptop.driver, server.driver, narrowPath, true)
	require.True(t, network.RunUntil(time.Minute, func() bool { return laptop.counter.stagedCount == stagedCount }))
	restarted := storetest.OpenNode(t, "laptop-0", laptop.CopyDisk())
	require.Equal(t, before, restarted.GetCoverage())
	interrupted.Cut()

	end := network.Connect(network.AddNode("restarted", restarted.Replica), server.driver, localPath, true)
	require.True(t, network.RunUntil(time.Minute, end.IsClosed))
	require.Equal(t, causal.CountCommits(server.GetCoverage().ListMissing(before))-stagedCount, end.Link.GetCounts().Received)
	require.False(t, restarted.HasStagedSegments())
	require.Equal(t, server.GetDigest(), restarted.GetDigest())
}

func TestSlowHistoryIsStagedAndSurvivesAPowerLoss(t *testing.T) {
	t.Parallel()
	network := replicationtest.NewNetwork(1)
	server, _ := newBacklog(t, network, 0, false)
	laptop := storetest.NewNode(t, "laptop")
	interrupted := network.Connect(network.AddNode("laptop", laptop.Replica), server.driver, narrowPath, false)
	require.True(t, network.RunUntil(time.Minute, func() bool { return len(laptop.GetGaps()) > 0 }))
	pending := laptop.GetGaps()[0].ListRanges()
	network.Run(15 * time.Second)
	restarted := storetest.OpenNode(t, "laptop", laptop.CopyDisk())
	require.Equal(t, pending, restarted.GetGaps()[0].ListRanges())
	interrupted.Cut()

	end := network.Connect(network.AddNode("restarted", restarted.Replica), server.driver, localPath, true)
	require.True(t, network.RunUntil(time.Minute, end.IsClosed))
	require.LessOrEqual(t, end.Peer.Link.GetCounts().Sent, causal.CountCommits(pending)*2/3)
	require.Empty(t, restarted.GetGaps())
	require.False(t, restarted.HasStagedSegments())
}

func TestUnresolvedNamesAreRepairedOnTheSameLink(t *testing.T) {
	t.Parallel()
	network := replicationtest.NewNetwork(1)
	server, laptops := newBacklog(t, network, 1, true)
	end := network.Connect(laptops[0].driver, server.driver, narrowPath, true)
	require.True(t, network.RunUntil(time.Minute, end.IsClosed))
	require.NoError(t, end.Link.GetError())
	require.Equal(t, 1, laptops[0].counter.failureCount)
	storetest.RequireConverged(server.Node, laptops[0].Node)
}
