package replication_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/storage/commitlog"
	"meshdb/internal/storage/store/storetest"
	"meshdb/internal/sync/replication/replicationtest"
	"meshdb/internal/sync/statesync"
)

// measuringReplica records the largest segment that a machine has read as a whole.
type measuringReplica struct {
	*statesync.Replica
	maxSegmentBytes int
}

func (r *measuringReplica) ReadSegments(ranges []causal.Range, visit func(*commit.Segment) error) error {
	return r.StreamSegments(ranges, visit, nil)
}

func (r *measuringReplica) StreamSegments(ranges []causal.Range, visit func(*commit.Segment) error, visitParts func([]byte, commitlog.BodyParts) error) error {
	return r.Replica.StreamSegments(ranges, func(segment *commit.Segment) error {
		r.maxSegmentBytes = max(r.maxSegmentBytes, len(segment.Bodies))
		return visit(segment)
	}, visitParts)
}

func TestLargeCommitIsSentInPartsAndResumed(t *testing.T) {
	t.Parallel()
	const contentBytes = 9 << 20
	network := replicationtest.NewNetwork(1)
	server := storetest.NewNode(t, "server")
	measured := &measuringReplica{Replica: server.Replica}
	serverDriver := network.AddNode("server", measured)
	server.ChangeSchema("CREATE TABLE scans (id INT PRIMARY KEY, content LONGBLOB)")
	laptop := storetest.NewNode(t, "laptop")
	laptop.Pull(server)
	laptopDriver := network.AddNode("laptop", laptop.Replica)
	content := make([]byte, contentBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	for id, value := range [][]byte{content[:100], content, content[:100]} {
		server.Write(func(writer *storetest.Writer) { writer.Insert("scans", id, value) })
	}
	serverDriver.NotifyCommit()
	laptopDriver.NotifyCommit()

	// Each connection carries about a third of the commit, so the transfer resumes in the first part and in later ones.
	path := replicationtest.Path{Delay: 10 * time.Millisecond, BytesPerSecond: 1 << 20}
	connectionCount := 0
	for isDone := false; !isDone; connectionCount++ {
		require.Less(t, connectionCount, 6)
		end := network.Connect(laptopDriver, serverDriver, path, true)
		isDone = network.RunUntil(3*time.Second, end.IsClosed)
		end.Cut()
		network.Run(time.Second)
	}
	require.Greater(t, connectionCount, 2)
	require.Less(t, measured.maxSegmentBytes, contentBytes/2)
	storetest.RequireConverged(server, laptop)
}
