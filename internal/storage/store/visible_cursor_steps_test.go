package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"meshdb/internal/storage/kv"
)

func TestScanOfRewrittenEntriesTakesFewSteps(t *testing.T) {
	database, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	defer database.Close()
	const entryCount, versionCount = 10, 500
	target := kv.Space{Kind: kv.KindIndex, ID: 1}
	for index := range uint64(entryCount * versionCount) {
		require.NoError(t, database.Set(target.GetKey(kv.EncodeNumbers(index%entryCount)), nil, pebble.NoSync))
	}
	entries := visibleCursor{PebbleCursor: *kv.NewPebbleCursor(database, target)}
	defer entries.Close()
	require.True(t, entries.Seek(nil))
	visitedCount := 1
	for entries.stepOnce() == pebble.IterValid {
		visitedCount++
	}
	require.Equal(t, entryCount, visitedCount)
	require.LessOrEqual(t, entries.Iterator.Stats().ForwardStepCount[pebble.InternalIterCall], 2*entryCount)
}
