package kv

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestRowCacheAgreesWithPebbleInEverySnapshot(t *testing.T) {
	database, err := Open(Options{Directory: "store", FileSystem: vfs.NewMem(), Logger: slog.Default()}, nil)
	require.NoError(t, err)
	random, rows := rand.New(rand.NewPCG(1, 2)), GetRowSpace(1)
	drawKey := func() []byte { return fmt.Append(nil, random.IntN(1+random.IntN(1+random.IntN(2000)))) }
	snapshots, hitCount := []pebble.Reader{database.NewCheckedSnapshot()}, 0
	checkReads := func() {
		for range 50 {
			snapshot, key := snapshots[random.IntN(len(snapshots))], drawKey()
			cache, number := findRowCache(snapshot, rows.GetKey(key))
			if _, isCached := cache.appendRow(nil, number, rows.GetKey(key)); isCached {
				hitCount++
			}
			expected, err := readValue(snapshot, rows.GetKey(key))
			require.NoError(t, err)
			if cursor := (State{Snapshot: snapshot}).NewLookupCursor(rows, 1, 1000); random.IntN(2) == 0 {
				require.Equal(t, expected, cursor.Lookup(key))
				require.NoError(t, cursor.Close())
			}
			actual, err := GetValue(snapshot, rows.GetKey(key))
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		}
	}
	for range 1000 {
		batch := database.NewBatch()
		for range 20 {
			var value []byte
			if random.IntN(4) > 0 {
				value = []byte(strings.Repeat(fmt.Sprint(random.Uint32()), 1+random.IntN(1<<random.IntN(10))))
			}
			require.NoError(t, WriteOrDelete(batch, rows.GetKey(drawKey()), value))
		}
		recorded, ingested, isCanceled := batch, (*State)(nil), false
		switch random.IntN(50) {
		case 0:
			require.NoError(t, rows.DeleteAll(batch))
		case 1:
			recorded, ingested = database.NewBatch(), new(State)
		case 2:
			isCanceled = true
		}
		require.NoError(t, database.RecordWrites(recorded, ingested, func(byte, []byte) bool { return false }))
		if random.IntN(50) == 0 {
			database.rows.releaseMemory()
		}
		if checkReads(); isCanceled {
			database.CancelWrites()
		} else {
			require.NoError(t, batch.Commit(pebble.NoSync))
		}
		if snapshots = append(snapshots, database.NewCheckedSnapshot()); len(snapshots) > 4 {
			require.NoError(t, snapshots[0].Close())
			snapshots = snapshots[1:]
		}
	}
	require.Greater(t, hitCount, 5000)
	for _, snapshot := range snapshots {
		require.NoError(t, snapshot.Close())
	}
	require.NoError(t, database.Close())
}
