package store

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// countingCursor counts the steps of a cursor.
type countingCursor struct {
	cursor
	stepCount int
}

func (c *countingCursor) next() bool {
	c.stepCount++
	return c.cursor.next()
}

// The constraint check of a cascading delete seeks the children of each deleted parent, which are deleted too.
func TestAscendingSeeksStepOverEachDeletionOnce(t *testing.T) {
	database, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	defer database.Close()
	const deletedCount = 1000
	target, deletions := getRowSpace(1), new(run)
	formatKey := func(index int) []byte { return fmt.Appendf(nil, "%05d", index) }
	for index := range deletedCount + 2 {
		require.NoError(t, database.Set(target.getKey(formatKey(index)), []byte("row"), pebble.NoSync))
		if index > 0 && index <= deletedCount {
			deletions.add(formatKey(index), nil)
		}
	}
	stored := &countingCursor{cursor: newPebbleCursor(database, target)}
	overlay := &overlayCursor{lower: stored, runs: sortedRuns{deletions}}
	defer overlay.close()
	requireSeek := func(index, expectedIndex int) {
		require.True(t, overlay.seek(formatKey(index)))
		require.Equal(t, formatKey(expectedIndex), overlay.getKey())
	}

	for index := 1; index <= deletedCount; index++ {
		requireSeek(index, deletedCount+1)
	}
	require.Equal(t, deletedCount, stored.stepCount)
	require.NotNil(t, overlay.lookup(formatKey(0)))
	requireSeek(deletedCount, deletedCount+1)
	require.False(t, overlay.next())
	requireSeek(deletedCount, deletedCount+1)
	requireSeek(0, 0)
}
