package node

import (
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/sync/readiness"
)

func TestBackupAndCopyNeedAServerCheckAfterACommand(t *testing.T) {
	original := Options{Directory: filepath.Join(t.TempDir(), "clinic")}
	backup, copied := Options{Directory: filepath.Join(t.TempDir(), "backup")}, Options{Directory: filepath.Join(t.TempDir(), "copy")}
	created, err := Init(t.Context(), original, "clinic")
	require.NoError(t, err)
	require.NoError(t, created.Backup(t.Context(), backup.Directory))
	require.NoError(t, created.Close())
	require.NoError(t, os.CopyFS(copied.Directory, os.DirFS(original.Directory)))
	needsServerCheck := func(options Options) bool {
		opened, err := Open(options)
		require.NoError(t, err)
		defer opened.Close()
		opened.Network.WaitUntilReady(t.Context())
		isNeeded, err := readiness.NeedsServerCheck(opened.Store)
		require.NoError(t, err)
		return isNeeded
	}
	require.False(t, needsServerCheck(original))
	for _, options := range []Options{backup, copied} {
		require.True(t, needsServerCheck(options))
		require.True(t, needsServerCheck(options))
		options.SyncListener, err = net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		require.False(t, needsServerCheck(options))
	}
}
