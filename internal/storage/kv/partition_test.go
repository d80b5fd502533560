package kv

import (
	"log/slog"
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"meshdb/internal/base/concurrent"
)

func TestFlushesAndIngestionsSplitAtTheSamePartitions(t *testing.T) {
	writes := Layer{}
	for _, target := range []Space{ArrivalSpace, BodySpace, LogSpace, metadataSpace, {KindConflict, 1}, {KindIndex, 1}, {KindIndex, 2},
		{KindIndex, math.MaxUint64}, {KindRow, 1<<61 - 1}, {KindRow, 1 << 61}, {KindSuperseded, 1}, {KindLargeValue, 1}, redoSpace} {
		run := new(Run)
		run.Add([]byte("key"), EmptyValue)
		writes.AddRun(target, run)
	}
	const partitionCount = 11
	database, err := Open(Options{Directory: "store", FileSystem: vfs.NewMem(), Logger: slog.Default()}, nil)
	require.NoError(t, err)
	database.minPartitionedBytes = 0
	require.NoError(t, database.RecoverStaging())
	ingestion := Ingestion{Database: database}
	require.NoError(t, ingestion.WriteLayer(concurrent.Pool{Context: t.Context(), Size: 1}, writes))
	require.Len(t, ingestion.Paths, partitionCount)

	batch := database.NewBatch()
	require.NoError(t, writes.WriteTo(batch))
	require.NoError(t, batch.Commit(pebble.NoSync))
	require.NoError(t, database.Flush())
	tables, err := database.listTables()
	require.NoError(t, err)
	require.Len(t, tables, partitionCount)
	require.NoError(t, database.Close())
}
