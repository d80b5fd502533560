package disk

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"meshdb/internal/storage/damage"
)

const sizedDiskBytes = 24 << 20

// sizedFS reports the free space that the files of one directory leave of sizedDiskBytes.
type sizedFS struct{ vfs.FS }

func (f sizedFS) GetDiskUsage(directory string) (vfs.DiskUsage, error) {
	usage := vfs.DiskUsage{TotalBytes: sizedDiskBytes, AvailBytes: sizedDiskBytes}
	names, err := f.List(directory)
	for _, name := range names {
		if info, err := f.Stat(f.PathJoin(directory, name)); err == nil {
			usage.AvailBytes -= min(uint64(info.Size()), usage.AvailBytes)
		}
	}
	return usage, err
}

func TestCommitsLeaveRoomForACompactionThatHasFallenBehind(t *testing.T) {
	options := pebble.DefaultOptions()
	options.L0StopWritesThreshold, options.DisableAutomaticCompactions = 1000, true
	directory := damage.Directory{FileSystem: sizedFS{vfs.NewMem()}, Path: "store"}
	require.NoError(t, directory.FileSystem.MkdirAll(directory.Path, 0o700))
	guard, err := NewGuard(Options{Directory: directory, Logger: slog.New(slog.DiscardHandler)}, options)
	require.NoError(t, err)
	database, err := pebble.Open(directory.Path, options)
	require.NoError(t, err)
	guard.SetDatabase(database)

	random, value := rand.NewChaCha8([32]byte{}), make([]byte, 100_000)
	flushCount := 0
	for ; ; flushCount++ {
		batch := database.NewBatch()
		for _, prefix := range []string{"a", "y"} {
			_, _ = random.Read(value)
			require.NoError(t, batch.Set(fmt.Append(nil, prefix, flushCount), value, nil))
		}
		if err = guard.CheckBatch(WriterCommit, batch); err != nil {
			break
		}
		require.NoError(t, batch.Commit(pebble.Sync))
		require.NoError(t, database.Flush())
	}
	require.ErrorIs(t, err, ErrFull)
	require.Greater(t, flushCount, 40)
	require.NoError(t, <-guard.Compactions.StartManual(database, []byte("a"), []byte("z")))
	require.NoError(t, database.Close())
	require.NoError(t, guard.Close())
}
