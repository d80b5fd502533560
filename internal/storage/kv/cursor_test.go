package kv

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// countingCursor counts the steps of a cursor.
type countingCursor struct {
	Cursor
	stepCount int
}

func (c *countingCursor) Next() bool {
	c.stepCount++
	return c.Cursor.Next()
}

// The constraint check of a cascading delete seeks the children of each deleted parent, which are deleted too.
func TestAscendingSeeksStepOverEachDeletionOnce(t *testing.T) {
	database, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	defer database.Close()
	const deletedCount = 1000
	target, deletions := GetRowSpace(1), new(Run)
	formatKey := func(index int) []byte { return fmt.Appendf(nil, "%05d", index) }
	for index := range deletedCount + 2 {
		require.NoError(t, database.Set(target.GetKey(formatKey(index)), []byte("row"), pebble.NoSync))
		if index > 0 && index <= deletedCount {
			deletions.Add(formatKey(index), nil)
		}
	}
	stored := &countingCursor{Cursor: NewPebbleCursor(database, target)}
	overlay := &overlayCursor{lower: stored, upper: &runReader{runs: SortedRuns{deletions}}}
	defer overlay.Close()
	requireSeek := func(index, expectedIndex int) {
		require.True(t, overlay.Seek(formatKey(index)))
		require.Equal(t, formatKey(expectedIndex), overlay.GetKey())
	}

	for index := 1; index <= deletedCount; index++ {
		requireSeek(index, deletedCount+1)
	}
	require.Equal(t, deletedCount, stored.stepCount)
	require.NotNil(t, overlay.Lookup(formatKey(0)))
	requireSeek(deletedCount, deletedCount+1)
	require.False(t, overlay.Next())
	requireSeek(deletedCount, deletedCount+1)
	requireSeek(0, 0)
}
