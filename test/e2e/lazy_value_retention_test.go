package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/app/api"
	"meshdb/internal/storage/valuestore"
)

func TestVerifyTellsALostValueFromOneThatHasYetToArrive(t *testing.T) {
	c, east, west := newValueCluster(t)
	west.stop()
	laptop, relay := c.joinNode("laptop", east), c.joinNode("relay", east)
	east.stop()
	uploaded := laptop.start().insertVisitPhoto(1, 1)
	relay.runCommand("sync", laptop.SyncAddress)
	laptop.stop()
	east.startServer()
	relay.runCommand("sync", east.SyncAddress)
	require.Contains(t, east.runCommand("verify"), "Yet to arrive from other nodes: 1 lazy value")

	// No verify and no restart lies between the arrival and the loss.
	laptop.runCommand("sync", east.SyncAddress)
	require.NoError(t, os.Remove(east.getValuePath(uploaded)))
	east.requireFailure("lacks 1 lazy value that it once held", "verify")
	laptop.runCommand("sync", east.SyncAddress)
	require.Zero(t, runJSON[api.VerifyResult](east, "verify").MissingValues)

	east.insertVisitPhoto(2, 1)
	backup := c.addNode("backup")
	east.runCommand("verify")
	east.runCommand("backup", backup.Directory)
	east.stop()
	for _, node := range []testNode{east, backup} {
		require.NoError(t, os.RemoveAll(filepath.Join(node.Directory, valuestore.DirectoryName)))
		node.requireFailure("lacks 2 lazy values that it once held", "verify")
	}
}

func TestBranchOfALaptopKeepsValuesThatTheServersCollect(t *testing.T) {
	t.Parallel()
	for name, isServing := range map[string]bool{"sync": false, "lasting link": true} {
		t.Run(name, func(t *testing.T) {
			c, east, west := newValueCluster(t)
			west.stop()
			deleted, replaced, unchanged := east.insertVisitPhoto(1, 1), east.insertVisitPhoto(2, 1), east.insertVisitPhoto(3, 1)
			laptop := c.joinNode("laptop", east)
			laptop.runSQL("CALL mesh_branch('study')")
			east.runSQL("DELETE FROM visits WHERE id = 1; UPDATE visits SET note = 'none' WHERE id = 2")
			if isServing {
				laptop.start(east)
				laptop.waitForValueFile(deleted)
				laptop.waitForValueFile(replaced)
				laptop.stop()
			} else {
				laptop.runCommand("sync", east.SyncAddress)
			}
			require.NoFileExists(t, laptop.getValuePath(unchanged))
			east.stop()
			laptop.collectAll()
			require.Equal(t, "2", laptop.runSQL("SELECT COUNT(DISTINCT SHA2(note, 256)) FROM visits WHERE id < 3", "--branch", "study"))
		})
	}
}
