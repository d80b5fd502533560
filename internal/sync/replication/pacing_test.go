package replication_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
)

func TestLoadedNodesMergeOncePerAnnouncementAndQuietOnesAtOnce(t *testing.T) {
	t.Parallel()
	const nodeCount, loadSeconds, applyDuration = 12, 4, 30 * time.Millisecond
	f := newFleet(t, 1, nodeCount)
	writtenAt, applyCount := map[causal.Dot]time.Duration{}, 0
	var delays []time.Duration
	for index, merging := range f.nodes {
		f.link(index, (index+1)%nodeCount, sitePath)
		f.link(index, (index+3)%nodeCount, sitePath)
		merging.OnApply = func(added []*commit.Commit) error {
			merging.TaskDuration, applyCount = applyDuration, applyCount+1
			for _, shown := range added {
				delays = append(delays, f.Now+applyDuration-writtenAt[shown.Dot])
			}
			return nil
		}
	}
	writeCommit := func() {
		writer := f.nodes[f.Random.IntN(nodeCount)]
		writtenAt[writer.Write(10).Dot] = f.Now
		writer.NotifyCommit()
	}
	f.Run(time.Second)
	for range loadSeconds * 1000 {
		writeCommit()
		f.Run(time.Millisecond)
	}
	applyRate := float64(applyCount) / nodeCount / loadSeconds
	f.requireConvergence(2 * time.Second)
	slices.Sort(delays)
	t.Logf("%.1f merges a second; visibility: median %s, longest %s", applyRate, delays[len(delays)/2], slices.Max(delays))
	require.Less(t, applyRate, 5.0)
	require.Less(t, slices.Max(delays), 1500*time.Millisecond)

	f.Run(time.Second)
	delays = nil
	writeCommit()
	f.requireConvergence(time.Second)
	require.Less(t, slices.Min(delays), 3*sitePath.Delay+applyDuration+10*time.Millisecond)
}
