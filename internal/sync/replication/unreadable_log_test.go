package replication_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/sync/replication/replicationtest"
)

type unreadableReplica struct{ *replicationtest.MemoryReplica }

func (unreadableReplica) ReadSegments([]causal.Range, func(*commit.Segment) error) error {
	return errors.New("the log is corrupt")
}

func TestPeerWithAnUnreadableLogBlocksNoOtherLink(t *testing.T) {
	f := newFleet(t, 1, 2)
	f.link(0, 1, ruralPath)
	replica := replicationtest.NewMemoryReplica("laptop", f.Random)
	replica.Write(100_000)
	laptop := f.AddNode("laptop", unreadableReplica{replica})
	for range 50 {
		end := f.Connect(laptop, f.nodes[0].Node, localPath, false)
		f.write(1, 10, 100)
		f.requireConvergence(time.Second)
		require.ErrorContains(t, end.Link.GetError(), "the log is corrupt")
	}
}
