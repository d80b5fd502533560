package store

import (
	"crypto/rand"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"meshdb/internal/model/commit"
	"meshdb/internal/storage/kv"
)

// Parents are collected before their children, whatever their table IDs.
func TestRangesOutOfKeyOrderAreCompactedTogether(t *testing.T) {
	database, err := kv.Open(kv.Options{Directory: t.TempDir(), FileSystem: vfs.Default, Logger: slog.Default()}, nil)
	require.NoError(t, err)
	defer database.Close()
	// The second table separates the others by more than one compaction bridges.
	byteCounts, value := map[commit.TableID]int{1: 1 << 20, 2: smallCompactionBytes + 2<<20, 3: 1 << 20}, make([]byte, 1<<20)
	for table, byteCount := range byteCounts {
		for index := range uint64(byteCount / len(value)) {
			_, _ = rand.Read(value)
			batch := database.NewBatch()
			require.NoError(t, batch.Set(kv.GetRowSpace(table).GetKey(kv.EncodeNumbers(index)), value, nil))
			require.NoError(t, database.CommitBatch(batch))
			require.NoError(t, batch.Close())
		}
	}
	require.NoError(t, database.Flush())
	plan := compactionPlan{database: database, kind: kv.KindRow}
	for _, table := range []commit.TableID{3, 1, 2} {
		lower, upper := kv.GetRowSpace(table).GetBounds()
		require.NoError(t, plan.addRange(t.Context(), KeyRange{Lower: lower, Upper: upper}, byteCounts[table]))
	}
	require.Len(t, plan.pending, 3, "nothing is compacted while the disk has space")
	combined, err := plan.takeCombinedRanges()
	require.NoError(t, err)
	lower, _ := kv.GetRowSpace(1).GetBounds()
	_, upper := kv.GetRowSpace(3).GetBounds()
	require.Equal(t, []KeyRange{{Lower: lower, Upper: upper}}, combined)
}
