package kv

import (
	"log/slog"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"meshdb/internal/storage/damage"
)

func TestTableThatIsCompactedDuringTheCheckIsNotDamaged(t *testing.T) {
	var database *DB
	var shouldCompact atomic.Bool
	fileSystem := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpStat && damage.IsTable(operation.Path) && shouldCompact.Swap(false) {
			return database.CompactRange(t.Context(), LocalSpace.GetKey(nil), LocalSpace.GetKey([]byte("z")))
		}
		return nil
	}))
	database, err := Open(Options{Directory: "store", FileSystem: fileSystem, Logger: slog.Default()}, nil)
	require.NoError(t, err)
	defer database.Close()
	for range 2 {
		require.NoError(t, database.Set(LocalSpace.GetKey([]byte("key")), nil, pebble.NoSync))
		require.NoError(t, database.Flush())
	}
	shouldCompact.Store(true)
	require.NoError(t, database.checkOpenedFiles())
	require.False(t, shouldCompact.Load())
	require.Empty(t, database.Damage.ListFindings())
}
