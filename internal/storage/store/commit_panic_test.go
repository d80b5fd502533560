package store_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
)

// A small commit reads the clock under the write lock.
func TestPanicUnderWriteLockBlocksNoLaterWriter(t *testing.T) {
	// A commit reads the clock while it builds its operations, and then under the write lock.
	for _, failingCallIndex := range []int32{1, 2} {
		requireWriteAfterClockPanic(t, failingCallIndex)
	}
}

func requireWriteAfterClockPanic(t *testing.T, failingCallIndex int32) {
	var remainingCallCount atomic.Int32
	node := storetest.NewNode(t, "clinic", func(options *store.Options) {
		options.DisableBackgroundWork = true
		options.Now = func() time.Time {
			if remainingCallCount.Add(-1) == 0 {
				panic("clock failure")
			}
			return time.Now()
		}
	})
	node.ChangeSchema("CREATE TABLE notes (id INT PRIMARY KEY)")
	writer := node.BeginWriter()
	writer.Insert("notes", 1)
	remainingCallCount.Store(failingCallIndex)
	require.PanicsWithValue(t, "clock failure", func() { _, _ = writer.Finish() })
	writer.Rollback()
	node.Write(func(w *storetest.Writer) { w.Insert("notes", 2) })
	require.Equal(t, []string{"2"}, node.ListRows("notes"))
}
