package node

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"meshdb/internal/model/commit"
	"meshdb/internal/storage/damage/damagetest"
	"meshdb/internal/storage/store"
)

func TestNodeOpensWhicheverPartOfItsAccountsTableIsDamaged(t *testing.T) {
	original := Options{Directory: filepath.Join(t.TempDir(), "clinic"), Logger: slog.New(slog.DiscardHandler)}
	created, err := Init(t.Context(), original, "clinic")
	require.NoError(t, err)
	for index := range 100 {
		setting := commit.Setting{Key: fmt.Sprint("test/", index), Value: []byte{1}}
		_, err := created.Network.GetAccounts().CommitAccountChange(t.Context(), created.Store.Begin(), store.CommitOptions{Settings: []commit.Setting{setting}})
		require.NoError(t, err)
	}
	require.NoError(t, created.Close())
	paths, err := filepath.Glob(filepath.Join(original.Directory, storeDirectoryName, "*.sst"))
	require.NoError(t, err)
	getSize := func(path string) int { return len(damagetest.ReadFile(t, vfs.Default, path)) }
	path := slices.MaxFunc(paths, func(left, right string) int { return getSize(left) - getSize(right) })

	const offsetCount = 12
	for _, kind := range []damagetest.Kind{damagetest.FlipBit, damagetest.ZeroSector} {
		for index := range offsetCount {
			options := Options{Directory: filepath.Join(t.TempDir(), "copy"), Logger: original.Logger}
			require.NoError(t, os.CopyFS(options.Directory, os.DirFS(original.Directory)))
			offset := getSize(path) * index / offsetCount
			damagetest.DamageAt(t, vfs.Default, filepath.Join(options.Directory, storeDirectoryName, filepath.Base(path)), kind, offset)

			opened, err := Open(options)
			require.NoError(t, err, "kind=%s offset=%d", kind, offset)
			if opened.CheckStoreOpen() != nil {
				require.Equal(t, damagetest.ZeroSector, kind)
				require.Error(t, opened.CheckHealth())
				require.Error(t, opened.CheckReady())
			}
			require.NoError(t, opened.Close())
		}
	}
}

func TestStoreWithOnlyItsManifestIsReportedAndRepaired(t *testing.T) {
	for _, isOpenedFirst := range []bool{false, true} {
		options := Options{Directory: filepath.Join(t.TempDir(), "clinic"), Logger: slog.New(slog.DiscardHandler)}
		created, err := Init(t.Context(), options, "clinic")
		require.NoError(t, err)
		require.NoError(t, created.Close())
		for _, pattern := range []string{"*.sst", "*.log", "marker.format-version.*"} {
			paths, err := filepath.Glob(filepath.Join(options.Directory, storeDirectoryName, pattern))
			require.NoError(t, err)
			for _, path := range paths {
				require.NoError(t, os.Remove(path))
			}
		}
		if isOpenedFirst {
			opened, err := Open(options)
			require.NoError(t, err)
			require.Error(t, opened.CheckReady())
			require.NoError(t, opened.Close())
		}
		var report RepairReport
		require.NoError(t, Repair(t.Context(), options, RepairOptions{}, func(shown RepairReport) error { report = shown; return nil }))
		require.True(t, report.MayOmitLostCommits)
	}
}
