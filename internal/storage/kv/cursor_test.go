package kv

import (
	"fmt"
	"log/slog"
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

// Pebble keeps each overwritten version in the memtable, and in tables while a snapshot needs it.
func TestScanSkipsOverwrittenVersions(t *testing.T) {
	database, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	defer database.Close()
	const versionCount = 1000
	target, keys := GetRowSpace(1), []string{"a", "a\x00", "a\x00\x00", "b"}
	for version := range versionCount {
		for _, key := range keys {
			require.NoError(t, database.Set(target.GetKey([]byte(key)), fmt.Append(nil, key, version), pebble.NoSync))
		}
		if version == versionCount/2 {
			require.NoError(t, database.Flush())
		}
	}
	rows := NewPebbleCursor(database, target)
	defer rows.Close()
	var values, expectedValues []string
	for valid := rows.Seek(nil); valid; valid = rows.Next() {
		values = append(values, string(rows.GetValue()))
	}
	for _, key := range keys {
		expectedValues = append(expectedValues, fmt.Sprint(key, versionCount-1))
	}
	require.Equal(t, expectedValues, values)
	require.LessOrEqual(t, rows.Iterator.Stats().ForwardStepCount[pebble.InternalIterCall], 2*len(keys))

	require.True(t, rows.SeekBelow([]byte("a\x00")) && rows.Next(), "a change of direction")
	require.Equal(t, expectedValues[1], string(rows.GetValue()))
}

func BenchmarkScan(b *testing.B) {
	for _, levelCount := range []int{1, 2} {
		b.Run(fmt.Sprint("versions=", levelCount), func(b *testing.B) {
			database, err := pebble.Open("", newPebbleOptions(Options{FileSystem: vfs.NewMem(), Logger: slog.Default(), CacheBytes: 64 << 20}))
			require.NoError(b, err)
			defer database.Close()
			target := GetRowSpace(1)
			for range levelCount {
				for index := range uint64(50_000) {
					require.NoError(b, database.Set(target.GetKey(EncodeNumbers(index)), make([]byte, 100), pebble.NoSync))
				}
				require.NoError(b, database.Flush())
			}
			for b.Loop() {
				rows := NewPebbleCursor(database, target)
				for valid := rows.Seek(nil); valid; valid = rows.Next() {
					rows.GetValue()
				}
				require.NoError(b, rows.Close())
			}
		})
	}
}
