package replication_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"meshdb/internal/model/commit"
)

func TestPeerOfVersion5GetsOnlyMergedCommits(t *testing.T) {
	for _, isVersion5 := range []bool{false, true} {
		f := newFleet(t, 1, 3)
		server, laptop := f.nodes[1], f.nodes[2]
		laptop.IsVersion5 = isVersion5
		f.write(0, 1, 10)
		f.sync(1, 0)
		f.link(2, 1, localPath)
		f.requireConvergence(time.Minute)
		f.write(0, 5, 20_000)
		countBeforeMerge := int64(0)
		server.OnApply = func([]*commit.Commit) error {
			if countBeforeMerge == 0 {
				f.Run(5 * time.Second)
				countBeforeMerge = laptop.Machine.GetTotals().Received
			}
			return nil
		}
		f.link(0, 1, localPath)
		f.requireConvergence(time.Minute)
		require.Equal(t, isVersion5, countBeforeMerge == 1, "the laptop had %d commits before its server merged any", countBeforeMerge)
	}
}
