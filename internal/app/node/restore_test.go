package node

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBackupFromBeforeTheFirstEnrolmentWaitsOnlyIfServedWithAPeer(t *testing.T) {
	listenOnLoopback := func() net.Listener {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		t.Cleanup(func() { _ = listener.Close() })
		return listener
	}
	original, err := Init(t.Context(), Options{Directory: filepath.Join(t.TempDir(), "clinic")}, "clinic")
	require.NoError(t, err)
	defer original.Close()
	for _, hasPeer := range []bool{true, false} {
		t.Run(fmt.Sprintf("peer %t", hasPeer), func(t *testing.T) {
			options := Options{Directory: filepath.Join(t.TempDir(), "backup"), SyncListener: listenOnLoopback()}
			require.NoError(t, original.Backup(t.Context(), options.Directory))
			if hasPeer {
				options.Peers = []string{listenOnLoopback().Addr().String()} // it never answers
			}
			restored, err := Open(options)
			require.NoError(t, err)
			defer restored.Close()
			if hasPeer {
				require.ErrorContains(t, restored.CheckReady(), backupReason)
			} else {
				require.NoError(t, restored.WaitUntilReady(t.Context()))
			}
		})
	}
}

func TestFailedBackupCanBeRepeated(t *testing.T) {
	original, err := Init(t.Context(), Options{Directory: filepath.Join(t.TempDir(), "clinic")}, "clinic")
	require.NoError(t, err)
	defer original.Close()
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	for _, destination := range []string{t.TempDir(), filepath.Join(t.TempDir(), "new")} {
		require.ErrorIs(t, original.Backup(cancelled, destination), context.Canceled)
		require.NoError(t, original.Backup(t.Context(), destination))
		require.ErrorContains(t, original.Backup(t.Context(), destination), "already holds")
		require.NoError(t, CheckDirectory(destination))
	}
}

func TestSubdirectoryNamedBackupIsNoMark(t *testing.T) {
	options := Options{Directory: filepath.Join(t.TempDir(), "clinic")}
	original, err := Init(t.Context(), options, "clinic")
	require.NoError(t, err)
	subdirectory := filepath.Join(options.Directory, backupFileName, "monday")
	require.NoError(t, os.MkdirAll(subdirectory, 0o700))
	loss, err := original.AcceptLoss()
	require.NoError(t, original.Close())
	require.NoError(t, err)
	require.Nil(t, loss)

	options.SyncListener, err = net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	served, err := Open(options)
	require.NoError(t, err)
	defer served.Close()
	require.NoError(t, served.WaitUntilReady(t.Context()))
	require.DirExists(t, subdirectory)
}

func TestBackupRefusesAReservedDestination(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "clinic")
	original, err := Init(t.Context(), Options{Directory: directory}, "clinic")
	require.NoError(t, err)
	defer original.Close()
	for _, path := range []string{"backup", "backup/2027/monday", "store/staging/monday", "store.repair/monday", "branches/store-monday", repairReportFileName} {
		require.ErrorContains(t, original.Backup(t.Context(), filepath.Join(directory, path)), "is reserved", path)
		require.NoDirExists(t, filepath.Join(directory, path))
	}
	require.NoError(t, original.Backup(t.Context(), filepath.Join(directory, "backups", "store")))
}
