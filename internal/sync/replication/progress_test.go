package replication_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"meshdb/internal/sync/replication"
)

func TestProgressFollowsBytesAndCompletesWithBothDirections(t *testing.T) {
	const totalBytes = 6_000_000
	f := newFleet(t, 1, 2)
	f.write(1, 2000, 1000)
	f.write(1, 4, 1_000_000)
	f.write(0, 10, 1000)
	end := f.link(0, 1, ruralPath)
	f.Run(5 * time.Second)
	for !f.haveConverged() {
		progress := end.Link.GetProgress()
		require.Equal(t, replication.Progress{Receiving: progress.Receiving}, progress)
		require.InEpsilon(t, totalBytes, progress.Receiving.DoneBytes+progress.Receiving.RemainingBytes, 0.02)
		f.Run(time.Second)
	}
	for range 100 {
		f.write(0, 1, 10)
		f.write(1, 1, 10)
		f.Run(100 * time.Millisecond)
	}
	progress := end.Link.GetProgress()
	require.True(t, progress.IsComplete)
	require.InDelta(t, f.Now, progress.CompleteAsOf, float64(2*time.Second))
}
