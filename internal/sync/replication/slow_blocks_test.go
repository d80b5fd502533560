package replication_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"meshdb/internal/sync/replication/replicationtest"
)

func TestEquallySlowLinksDeliverABlockOnce(t *testing.T) {
	const writer, remote, commitCount = 0, 4, 600
	for _, bytesPerSecond := range []int{2000, 4000, 6000, 8000, 15000} {
		f := newFleet(t, 1, 5)
		for server := 1; server < remote; server++ {
			f.link(remote, server, replicationtest.Path{Delay: 20 * time.Millisecond, BytesPerSecond: bytesPerSecond})
			if server > 1 {
				f.link(server, 1, localPath)
			}
		}
		f.Run(3 * time.Second)
		f.write(writer, commitCount, 2000)
		f.sync(writer, 1)
		f.requireConvergence(10 * time.Minute)
		f.Run(time.Minute)
		assert.Less(t, f.nodes[remote].Machine.GetTotals().Duplicates, int64(commitCount/10), "bytesPerSecond=%d", bytesPerSecond)
	}
}
