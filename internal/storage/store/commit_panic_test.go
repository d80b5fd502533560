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
	var isFailing atomic.Bool
	node := storetest.NewNode(t, "clinic", func(options *store.Options) {
		options.DisableBackgroundWork = true
		options.Now = func() time.Time {
			if isFailing.Swap(false) {
				panic("clock failure")
			}
			return time.Now()
		}
	})
	node.ChangeSchema("CREATE TABLE notes (id INT PRIMARY KEY)")
	writer := node.BeginWriter()
	writer.Insert("notes", 1)
	isFailing.Store(true)
	require.PanicsWithValue(t, "clock failure", func() { _, _ = writer.Finish() })
	writer.Rollback()
	node.Write(func(w *storetest.Writer) { w.Insert("notes", 2) })
	require.Equal(t, []string{"2"}, node.ListRows("notes"))
}
