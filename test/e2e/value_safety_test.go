package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/app/api"
	"meshdb/internal/app/cluster"
	"meshdb/internal/sync/valuesync"
	"meshdb/internal/testing/bench/link"
)

func TestValuesOfABranchStayPrivateAndAreNeverEvicted(t *testing.T) {
	c, east, west := newValueCluster(t)
	laptop := c.joinNode("laptop", east).start(east, west)
	inherited := laptop.insertVisitPhoto(1, 1)
	laptop.runSQL("CALL mesh_branch('study'); INSERT INTO `main@study`.visits VALUES (2, 1, REPEAT('p', 20000))")
	evicted, private := laptop.insertVisitPhoto(3, 1), []byte(laptop.runSQL("SELECT CAST(note AS CHAR) FROM `main@study`.visits WHERE id = 2"))
	path := filepath.Join(t.TempDir(), "laptop.bundle")
	laptop.runCommand("bundle", "write", east.Name, path)
	east.runCommand("bundle", "apply", path)
	for _, server := range []testNode{east, west} {
		laptop.runCommand("sync", server.SyncAddress)
		require.NoFileExists(t, server.getValuePath(private))
	}
	require.Zero(t, laptop.getStatus().UnconfirmedValueCount)
	require.Contains(t, laptop.runCommand("gc", "--evict-values"), "Evicted 1 lazy value")
	require.NoFileExists(t, laptop.getValuePath(evicted))
	require.FileExists(t, laptop.getValuePath(inherited))

	require.NoError(t, os.Truncate(laptop.getValuePath(private), 1))
	laptop.requireFailure("no server has confirmed", "backup", c.addNode("backup").Directory)
	laptop.runSQL("INSERT INTO `main@study`.visits VALUES (2, 1, REPEAT('p', 20000)) ON DUPLICATE KEY UPDATE note = VALUES(note)")
	laptop.runCommand("merge", "study")
	laptop.runCommand("sync", east.SyncAddress)
	east.requireVisitPhoto(2, private)
}

func TestSyncRequestWaitsForValuesByDefault(t *testing.T) {
	c, east, west := newValueCluster(t)
	laptop := c.joinNode("laptop", east)
	west.stop()
	east.stop()
	photo := laptop.start().insertVisitPhoto(1, 1)
	require.NoError(t, os.Rename(laptop.getValuePath(photo), laptop.getValuePath(photo)+".moved"))
	request := map[string]string{"peer": east.startServer().SyncAddress}
	require.ErrorContains(t, laptop.GetClient().Call(t.Context(), "POST", "/sync", request, nil), "could not get 1 of the values")
}

func TestServerRequestsARefusedValueAgain(t *testing.T) {
	c, east, west := newValueCluster(t)
	laptop := c.joinNode("laptop", east)
	west.stop()
	east.stop()
	photo := laptop.start(east).insertVisitPhoto(1, 1)
	// The bytes are wrong for one read, and the laptop recovers the file afterwards.
	require.NoError(t, os.Rename(laptop.getValuePath(photo), laptop.getValuePath(photo)+".damaged"))
	east.startServer()
	require.NoError(t, cluster.WaitUntil(c.ctx, func() error {
		if len(laptop.getStatus().Damage) == 0 {
			return errors.New("the server has not requested the value")
		}
		return nil
	}))
	laptop.runCommand("verify")
	east.waitForValueFile(photo)
}

func TestScopedNodesReadValuesOfEveryLegitimateWriter(t *testing.T) {
	requireAvailable := func(reader, server testNode) {
		reader.t.Helper()
		progress := runJSON[valuesync.PrefetchProgress](reader, "prefetch", "--peer", server.SyncAddress)
		require.Zero(reader.t, progress.Unavailable.Count)
		require.NotZero(reader.t, progress.Fetched.Count)
	}
	t.Parallel()
	t.Run("a full node that became scoped", func(t *testing.T) {
		c, east, _ := newValueCluster(t)
		writer := c.joinNode("writer", east).start()
		writer.insertVisitPhoto(1, 1)
		writer.runCommand("sync", east.SyncAddress)
		writer.stop()
		require.NoError(t, os.RemoveAll(writer.Directory))
		require.NoError(t, writer.Enrol(c.ctx, east.Node, east.Node, "--scope", "east"))
		writer.runSQL("INSERT INTO visits VALUES (2, 1, NULL)")
		writer.runCommand("sync", east.SyncAddress)
		requireAvailable(writer, east)
	})
	for _, isCollected := range []bool{false, true} {
		t.Run(fmt.Sprintf("a revert without the bytes, isCollected=%t", isCollected), func(t *testing.T) {
			c, east, west := newValueCluster(t)
			east.insertVisitPhoto(1, 1)
			writer, reader := c.joinScoped("writer", "east", east), c.joinScoped("reader", "east", east)
			writer.runCommand("revert", writer.commitSQL("UPDATE visits SET note = NULL WHERE id = 1"), "--allow-missing-values")
			writer.runCommand("sync", east.SyncAddress)
			if c.requireConverged(east, west); isCollected {
				east.collectAll()
			}
			reader.runCommand("sync", east.SyncAddress)
			requireAvailable(reader, east)
		})
	}
	t.Run("a supplier that the server has forgotten", func(t *testing.T) {
		c, east, west := newValueCluster(t)
		west.stop()
		writer, reader := c.joinScoped("writer", "east", east).start(), c.joinScoped("reader", "east", east)
		photo := writer.insertVisitPhoto(1, 1)
		writer.runCommand("sync", east.SyncAddress)
		writer.stop()
		require.NoError(t, os.Remove(east.getValuePath(photo)+".suppliers"))
		writer.runCommand("sync", east.SyncAddress)
		require.Zero(t, runJSON[api.Status](writer, "status").UnconfirmedValueCount)
		reader.runCommand("sync", east.SyncAddress)
		requireAvailable(reader, east)
	})
}

func TestConsoleWarnsOfValuesThatHaveNotArrived(t *testing.T) {
	c := newCluster(t)
	server := c.initNode("server").startServer()
	server.runSQL(scopeSchema + "; CALL mesh_set_policy('visits', 'note', 'lazy')")
	laptop := c.joinNode("laptop", server)
	server.stop()
	laptop.start().runSQL("INSERT INTO visits VALUES (1, 1, REPEAT('a', 9000000))")
	laptop.stop()
	slow, err := link.Listen(server.startServer().SyncAddress, link.Conditions{BitsPerSecond: 100_000})
	require.NoError(t, err)
	require.NoError(t, laptop.Start(c.ctx, cluster.ServeOptions{Peers: []string{slow.GetAddress()}}))
	b := server.openConsoleAsRoot()
	b.openSection("Sync")
	b.requireText(".sync-state", "Syncing: stay connected", "Receiving: 1 large value left")
	require.NoError(t, laptop.Kill())
	require.NoError(t, slow.Close())
	b.requireText(".sync-state", "The last sync was interrupted", "Do not erase laptop before the next sync: some large values")
	require.Regexp(t, `Receiving +1 lazy value .* left`, server.runCommand("status"))
}
