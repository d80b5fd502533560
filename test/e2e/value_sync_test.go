package e2e

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/app/api"
	"meshdb/internal/app/cluster"
	"meshdb/internal/storage/encryption/encryptiontest"
	"meshdb/internal/storage/valuestore"
	"meshdb/internal/sync/valuesync"
	"meshdb/internal/testing/bench/link"
)

const syncedPhotoBytes = 400_000

func skipIfEncrypted(t *testing.T) {
	if encryptiontest.IsEnabled() {
		t.Skip("the test finds the files of values by their plain names")
	}
}

// newValueCluster returns two servers whose column visits.note is lazy.
func newValueCluster(t *testing.T) (c *testCluster, east, west testNode) {
	skipIfEncrypted(t)
	c, east, west = newScopedCluster(t)
	east.runSQL("CALL mesh_set_policy('visits', 'note', 'lazy')")
	c.requireConverged(east, west)
	return c, east, west
}

func (n testNode) insertVisitPhoto(id, patientID int) []byte {
	n.t.Helper()
	photo := make([]byte, syncedPhotoBytes)
	_, _ = rand.Read(photo)
	_, err := n.openSQL("main").Exec("INSERT INTO visits VALUES (?, ?, ?)", id, patientID, photo)
	require.NoError(n.t, err)
	return photo
}

func (n testNode) requireVisitPhoto(id int, expected []byte) {
	n.t.Helper()
	var actual []byte
	require.NoError(n.t, n.openSQL("main").QueryRow("SELECT note FROM visits WHERE id = ?", id).Scan(&actual))
	require.Equal(n.t, valuestore.ComputeKey(expected), valuestore.ComputeKey(actual))
}

func (n testNode) getValuePath(content []byte) string {
	return filepath.Join(n.Directory, valuestore.DirectoryName, valuestore.ComputeKey(content).String())
}

func (n testNode) waitForValueFile(content []byte) {
	n.t.Helper()
	require.NoError(n.t, cluster.WaitUntil(n.ctx, func() error {
		_, err := os.Stat(n.getValuePath(content))
		return err
	}))
}

func TestValueSyncReachesServersAndReaders(t *testing.T) {
	c, east, west := newValueCluster(t)
	writer, reader := c.joinNode("writer", east).start(east), c.joinNode("reader", east).start(west)
	photos := [][]byte{writer.insertVisitPhoto(1, 1), writer.insertVisitPhoto(2, 1), writer.insertVisitPhoto(3, 1)}
	writer.runCommand("sync", east.SyncAddress)
	require.Zero(t, writer.getStatus().UnconfirmedValueCount)
	west.runCommand("sync", east.SyncAddress)
	c.requireConverged(west, reader)
	for _, photo := range photos {
		require.FileExists(t, west.getValuePath(photo))
		require.NoFileExists(t, reader.getValuePath(photo))
	}
	prefetch := runJSON[valuesync.PrefetchProgress](reader, "prefetch", "--limit-mib", "1")
	require.EqualValues(t, []int64{2, 1}, []int64{prefetch.Fetched.Count, prefetch.Skipped.Count})
	require.NoFileExists(t, reader.getValuePath(photos[0]))

	east.requireFailure("a server keeps", "gc", "--evict-values")
	require.Contains(t, writer.runCommand("gc", "--evict-values"), "Evicted 3 lazy values")
	writer.runSQL("SET mesh_min_replicas = 2; UPDATE visits SET note = REPEAT(x'00', 50000) WHERE id = 10")
	require.FileExists(t, west.getValuePath(make([]byte, 50000)))
	reader.requireVisitPhoto(1, photos[0])
	writer.requireVisitPhoto(1, photos[0])
}

func TestValueSyncResumesAfterCrash(t *testing.T) {
	skipIfEncrypted(t)
	c := newCluster(t)
	server := c.initNode("server").startServer()
	server.runSQL(scopeSchema + "; CALL mesh_set_policy('visits', 'note', 'lazy')")
	laptop := c.joinNode("laptop", server)
	server.stop()
	photo := laptop.start().insertVisitPhoto(1, 1)
	laptop.stop()
	require.Contains(t, laptop.runCommand("status"), "1 lazy value")
	slow, err := link.Listen(server.startServer().SyncAddress, link.Conditions{BitsPerSecond: 1e6})
	require.NoError(t, err)
	defer slow.Close()
	result := make(chan error, 1)
	go func() {
		_, err := laptop.RunCommand(laptop.ctx, "sync", slow.GetAddress())
		result <- err
	}()
	require.NoError(t, cluster.WaitUntil(c.ctx, func() error {
		if info, err := os.Stat(server.getValuePath(photo) + ".partial"); err != nil || info.Size() < syncedPhotoBytes/2 {
			return fmt.Errorf("less than %d bytes have arrived", syncedPhotoBytes/2)
		}
		return nil
	}))
	require.NoError(t, server.Kill())
	require.Error(t, <-result)
	require.EqualValues(t, 1, runJSON[api.Status](laptop, "status").UnconfirmedValueCount)
	server.startServer()
	require.Less(t, runJSON[api.SyncResult](laptop, "sync", server.SyncAddress).BytesSent, int64(syncedPhotoBytes*6/10))
	require.Zero(t, runJSON[api.Status](laptop, "status").UnconfirmedValueCount)
	server.requireVisitPhoto(1, photo)
}

func TestValueSyncRequiresThatScopedWriterSuppliedBytes(t *testing.T) {
	c, east, west := newValueCluster(t)
	writer, reader := c.joinScoped("writer", "east", east).start(east), c.joinScoped("reader", "east", east)
	supplied, unproved := writer.insertVisitPhoto(1, 1), writer.insertVisitPhoto(2, 1)
	outside := east.insertVisitPhoto(3, 3)
	writer.runCommand("sync", east.SyncAddress)
	west.runCommand("sync", east.SyncAddress)
	// This is the state after a reference to another scope's value: the servers have the bytes, but not from the writer.
	for _, server := range []testNode{east, west} {
		require.NoError(t, os.Remove(server.getValuePath(unproved)+".suppliers"))
	}
	prefetch := runJSON[valuesync.PrefetchProgress](reader, "prefetch", "--peer", west.SyncAddress)
	require.EqualValues(t, 1, prefetch.Unavailable.Count)
	require.FileExists(t, reader.getValuePath(supplied))
	require.NoFileExists(t, reader.getValuePath(unproved))
	require.NoFileExists(t, reader.getValuePath(outside))
}

// The scoped writer's revert references a value that both servers hold already, and only east gets its proof.
func TestValueSyncReplicatesLaterSuppliers(t *testing.T) {
	t.Parallel()
	for name, isWestOffline := range map[string]bool{"announcement": false, "search": true} {
		t.Run(name, func(t *testing.T) {
			c, east, west := newValueCluster(t)
			photo := east.insertVisitPhoto(1, 1)
			writer, reader := c.joinScoped("writer", "east", east), c.joinScoped("reader", "east", east)
			west.runCommand("sync", east.SyncAddress)
			writer.runCommand("prefetch", "--peer", east.SyncAddress)
			if isWestOffline {
				west.stop()
			}
			writer.runCommand("revert", writer.commitSQL("UPDATE visits SET note = NULL WHERE id = 1"))
			writer.runCommand("sync", east.SyncAddress)
			if isWestOffline {
				west.startServer("--peer", east.SyncAddress)
			}
			c.requireConverged(east, west)
			if !isWestOffline {
				require.NoError(t, cluster.WaitUntil(c.ctx, func() error {
					_, err := os.Stat(west.getValuePath(photo) + ".suppliers")
					return err
				}))
				east.stop()
			}
			reader.runCommand("sync", west.SyncAddress)
			require.Zero(t, runJSON[valuesync.PrefetchProgress](reader, "prefetch", "--peer", west.SyncAddress).Unavailable.Count)
			require.FileExists(t, reader.getValuePath(photo))
		})
	}
}

func TestVerifyReportsDamagedAndMissingValues(t *testing.T) {
	c, east, west := newValueCluster(t)
	laptop := c.joinNode("laptop", east).start(east)
	photo := laptop.insertVisitPhoto(1, 1)
	laptop.runCommand("sync", east.SyncAddress)
	laptop.stop()
	west.stop()
	require.NotContains(t, east.runCommand("verify"), "lazy value")
	require.NoError(t, os.Truncate(east.getValuePath(photo), 1))
	east.requireFailure("to be fetched again from another node: 1 lazy value", "verify")
	east.requireFailure("lacks 1 lazy value", "verify")
	laptop.runCommand("sync", east.SyncAddress)
	east.runCommand("verify")
	require.NoError(t, os.Remove(east.getValuePath(photo)))
	east.requireFailure("lacks 1 lazy value", "verify")
}

func TestValueSyncByBundleBackupAndRepair(t *testing.T) {
	t.Parallel()
	for name, flags := range map[string][]string{"full": nil, "scoped": {"--scope", "east"}} {
		t.Run(name, func(t *testing.T) {
			c, east, west := newValueCluster(t)
			laptop := c.joinWithFlags("laptop", east, flags...)
			east.stop()
			west.stop()
			photo, lost := laptop.start().insertVisitPhoto(1, 1), laptop.insertVisitPhoto(2, 1)
			laptop.stop()
			require.NoError(t, os.Truncate(laptop.getValuePath(lost), 1))
			laptop.requireFailure("no server has confirmed", "verify")
			require.Contains(t, laptop.runCommand("repair"), "Lost: the lazy value "+valuestore.ComputeKey(lost).String())
			laptop.runCommand("verify")

			for _, pair := range [][2]testNode{{laptop, east}, {east, laptop}} {
				path := filepath.Join(t.TempDir(), "values.bundle")
				pair[0].runCommand("bundle", "write", pair[1].Name, path)
				pair[1].runCommand("bundle", "apply", path)
			}
			require.Zero(t, runJSON[api.Status](laptop, "status").UnconfirmedValueCount)
			east.startServer()
			west.startServer().waitForValueFile(photo)
			require.Contains(t, east.runCommand("members"), "1 lazy value")

			require.NoError(t, os.Truncate(east.getValuePath(photo), 1))
			east.requireFailure("to be fetched again", "verify")
			east.waitForValueFile(photo)
			restored := c.addNode("restored")
			require.Contains(t, east.runCommand("backup", restored.Directory), "lacks 1 lazy value")
			east.stop()
			restored.start(west).requireVisitPhoto(1, photo)
		})
	}
}
