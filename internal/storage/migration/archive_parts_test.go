package migration

import (
	"bytes"
	"errors"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"meshdb/internal/model/merge"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/kv"
)

func TestMigrationSplitsALongArchivePartOnce(t *testing.T) {
	t.Parallel()
	database, err := kv.Open(kv.Options{Directory: "store", FileSystem: vfs.NewMem(), Logger: slog.Default()}, nil)
	require.NoError(t, err)
	defer database.Close()
	opened := &Target{Database: database, CommitDurably: func(writes ...func(*pebble.Batch) error) error {
		batch := database.NewBatch()
		for _, write := range writes {
			require.NoError(t, write(batch))
		}
		return errors.Join(batch.Commit(pebble.NoSync), batch.Close())
	}}
	var history merge.History
	for index := range 10 {
		history.Add(merge.Supersession{Versions: []merge.Version{{Value: value.FromBytes(bytes.Repeat([]byte{byte(index)}, 10<<10))}}})
	}
	target := kv.GetArchiveSpace(7)
	require.NoError(t, database.Set(target.GetKey([]byte("row12345678")), history.Append(nil), nil))
	for range 2 {
		require.NoError(t, splitLongArchiveParts(opened, nil))
		var parts [][]byte
		require.NoError(t, kv.State{Snapshot: database}.ScanPrefix(target, []byte("row"), func(_, part []byte) error {
			parts = append(parts, bytes.Clone(part))
			return nil
		}))
		require.Len(t, parts, 5)
		require.Equal(t, history.Append(nil), bytes.Join(parts, nil))
	}
}
