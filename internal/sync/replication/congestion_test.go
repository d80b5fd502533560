package replication_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"meshdb/internal/sync/replication/replicationtest"
)

func TestFreshCommitPassesALargeResponseOnACongestedLink(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 3)
	end := f.link(0, 1, replicationtest.Path{Delay: 40 * time.Millisecond, BytesPerSecond: 100_000})
	end.Link.SetBetweenServers(true)
	end.Peer.Link.SetBetweenServers(true)
	for range 100 {
		f.write(0, 1, 20_000)
		f.Run(300 * time.Millisecond)
	}
	f.write(0, 12, 500_000)
	f.Run(3 * time.Second)

	fresh := f.nodes[2].Write(10)
	f.link(2, 0, localPath)
	require.True(t, f.RunUntil(3*time.Second, func() bool { return f.nodes[1].GetGraph().Covers(fresh.Dot) }))
	f.requireConvergence(2 * time.Minute)
}
