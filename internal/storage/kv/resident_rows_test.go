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

	"meshdb/internal/base/concurrent"
)

func TestResidentRowsAgreeWithPebbleInEverySnapshot(t *testing.T) {
	database, err := Open(Options{Directory: "store", FileSystem: vfs.NewMem(), Logger: slog.Default(), CacheBytes: 8 << 20}, nil)
	require.NoError(t, err)
	require.NoError(t, database.RecoverStaging())
	database.resident.cacheBytes = 3 << 20 // too little for all tables
	random := rand.New(rand.NewPCG(1, 2))
	drawSpace := func() Space { return Space{KindRow, random.Uint64N(3)} }
	drawKey := func() []byte { return fmt.Append(nil, random.IntN(1+random.IntN(1+random.IntN(4000)))) }
	drawWrites := func() Layer {
		writes := new(Run)
		for range 40 {
			var value []byte
			if random.IntN(4) > 0 {
				value = []byte(strings.Repeat(fmt.Sprint(random.Uint32()), 1+random.IntN(1<<random.IntN(10))))
			}
			writes.Add(drawKey(), value)
		}
		return Layer{drawSpace(): {CombineRuns(writes)}}
	}
	snapshots, presentCount, absentCount, loaded := []pebble.Reader{database.NewCheckedSnapshot()}, 0, 0, map[*residentTable]bool{}
	checkReads := func() {
		for range 30 {
			snapshot, rows, key := snapshots[random.IntN(len(snapshots))], drawSpace(), drawKey()
			if value, isKnown := lookupResidentRow(snapshot, rows, key); value != nil {
				presentCount++
			} else if isKnown {
				absentCount++
			}
			expected, err := readValue(snapshot, rows.GetKey(key))
			require.NoError(t, err)
			cursor := State{Snapshot: snapshot}.NewLookupCursor(rows, 1+100*random.IntN(2), 1000)
			require.Equal(t, expected, cursor.Lookup(key))
			require.NoError(t, cursor.Close())
			loaded[database.resident.getTables()[rows.ID]] = true
		}
		require.LessOrEqual(t, database.resident.getReservedBytes(), database.resident.cacheBytes/100*maxResidentPercent)
	}
	for range 1000 {
		batch, tables, ingested := database.NewBatch(), &Ingestion{Database: database}, (*State)(nil)
		for range 2 {
			require.NoError(t, drawWrites().WriteTo(batch))
		}
		choice := random.IntN(300)
		if choice == 0 {
			require.NoError(t, drawSpace().DeleteAll(batch))
		} else if choice >= 270 {
			require.NoError(t, tables.WriteLayer(concurrent.Pool{Context: t.Context(), Size: 1}, drawWrites()))
			if ingested = new(State); choice == 270 { // as from a spill
				tables = &Ingestion{Database: database, Paths: tables.Paths}
			}
		}
		require.NoError(t, database.RecordWrites(batch, ingested, func(byte, []byte) bool { return false }))
		switch checkReads(); {
		case choice == 1:
			database.CancelWrites()
		case ingested != nil:
			require.NoError(t, tables.Commit(batch))
		default:
			require.NoError(t, batch.Commit(pebble.NoSync))
		}
		if snapshots = append(snapshots, database.NewCheckedSnapshot()); len(snapshots) > 4 {
			require.NoError(t, snapshots[0].Close())
			snapshots = snapshots[1:]
		}
		if random.IntN(4) == 0 {
			database.resident.running.Wait()
		}
	}
	require.Greater(t, min(presentCount, absentCount), 1000)
	require.Greater(t, len(loaded), 8, "tables must be dropped and loaded again")
	for _, snapshot := range snapshots {
		require.NoError(t, snapshot.Close())
	}
	require.NoError(t, database.Close())
}
