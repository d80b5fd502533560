package e2e

import (
	"encoding/hex"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/app/api"
	"meshdb/internal/storage/valuestore"
)

// This file tests lazy values together with other features.

func (n testNode) requireValueCount(expected int) {
	n.t.Helper()
	paths, err := filepath.Glob(filepath.Join(n.Directory, valuestore.DirectoryName, "*-"+fmt.Sprint(syncedPhotoBytes)))
	require.NoError(n.t, err)
	require.Len(n.t, paths, expected)
}

func TestLazyValuesOfAScopedLaptop(t *testing.T) {
	c, east, _ := newValueCluster(t)
	own, moved, outside := east.insertVisitPhoto(1, 1), east.insertVisitPhoto(2, 2), east.insertVisitPhoto(3, 3)
	laptop := c.joinScoped("laptop", "east", east)
	laptop.requireFailure("row [1] of table visits: the lazy value", "sql", "SELECT note FROM visits WHERE id = 1")
	laptop.runSQL("UPDATE visits SET patient_id = 2 WHERE id = 1; UPDATE visits SET patient_id = 1 WHERE id = 1")
	east.runSQL("UPDATE visits SET id = 5 WHERE id = 1")
	laptop.start(east).runCommand("sync", east.SyncAddress)
	laptop.requireVisitPhoto(5, own)
	laptop.stop()

	east.runSQL("UPDATE patients SET clinic = 2 WHERE id = 2")
	written := []byte(strings.Repeat("w", 20000))
	laptop.runSQL("INSERT INTO visits VALUES (4, 2, REPEAT('w', 20000))")
	require.EqualValues(t, 1, runJSON[api.Status](laptop, "status").UnconfirmedValueCount)
	laptop.runCommand("sync", east.SyncAddress)
	east.requireVisitPhoto(4, written)
	require.Equal(t, "5; 10", laptop.runSQL("SELECT id FROM visits ORDER BY id"))
	laptop.runCommand("prefetch", "--peer", east.SyncAddress)
	require.NoFileExists(t, laptop.getValuePath(moved))
	require.NoFileExists(t, laptop.getValuePath(outside))
	laptop.requireScopeOf(east)
	laptop.collectAll()
	require.NoFileExists(t, laptop.getValuePath(written))
	require.FileExists(t, laptop.getValuePath(own))
}

func TestLazyValuesInConflictsReachTheServer(t *testing.T) {
	t.Parallel()
	for name, flags := range map[string][]string{"full": nil, "scoped": {"--scope", "east"}} {
		t.Run(name, func(t *testing.T) {
			c, east, west := newValueCluster(t)
			west.stop()
			laptop := c.joinWithFlags("laptop", east, flags...)
			east.stop()
			laptop.runSQL("UPDATE visits SET note = REPEAT('l', 20000) WHERE id = 10; UPDATE visits SET note = REPEAT('m', 20000) WHERE id = 20")
			east.startServer().runSQL("UPDATE visits SET note = REPEAT('e', 20000) WHERE id = 10; DELETE FROM visits WHERE id = 20")
			laptop.runCommand("sync", east.SyncAddress)
			require.Empty(t, east.runSQL("SELECT id FROM mesh_missing_values"))
			east.collectAll()
			require.Contains(t, laptop.runSQL("SELECT detail FROM mesh_conflicts WHERE kind = 'update'"), "20000 bytes")

			choose := "CALL mesh_resolve((SELECT id FROM mesh_conflicts WHERE kind = 'update'), 'choose', " +
				"(SELECT detail->>'$.versions[%d].id' FROM mesh_conflicts WHERE kind = 'update'))"
			laptop.start(east).runSQL(fmt.Sprintf(choose, 0))
			laptop.runCommand("sync", east.SyncAddress)
			east.runCommand("resolve", east.findConflict("kind = 'delete'"), "restore")
			laptop.runCommand("sync", east.SyncAddress)
			for _, reader := range []testNode{east, laptop} {
				reader.requireVisitPhoto(10, []byte(strings.Repeat("e", 20000)))
				reader.requireVisitPhoto(20, []byte(strings.Repeat("m", 20000)))
			}
		})
	}
}

func TestSeparationNamesTheTableOfAMissingValue(t *testing.T) {
	c, east, _ := newValueCluster(t)
	laptop := c.joinNode("laptop", east)
	laptop.runSQL("INSERT INTO visits VALUES (1, 1, 'text')")
	east.insertVisitPhoto(1, 1)
	laptop.runCommand("sync", east.SyncAddress)
	version := laptop.runSQL("SELECT detail->>'$.versions[0].id' FROM mesh_conflicts")
	laptop.requireFailure("a new row of table visits: the lazy value", "resolve", laptop.runSQL("SELECT id FROM mesh_conflicts"), "separate", version, "[2]")
}

func TestLazyValuesThatAServerCollectedReturnWithARevertOrMerge(t *testing.T) {
	skipIfEncrypted(t)
	c := newCluster(t)
	server := c.initNode("server").startServer()
	server.runSQL(scopeSchema + "; CALL mesh_set_policy('visits', 'note', 'lazy')")
	read, unread := server.insertVisitPhoto(1, 1), server.insertVisitPhoto(2, 1)
	witness := c.joinWithFlags("witness", server).startServer()
	witness.runCommand("sync", server.SyncAddress)
	server.runCommand("sync", witness.SyncAddress)
	laptop := c.joinNode("laptop", server).start(server)
	laptop.requireVisitPhoto(1, read)
	readDeletion, unreadDeletion := laptop.commitSQL("DELETE FROM visits WHERE id = 1"), laptop.commitSQL("DELETE FROM visits WHERE id = 2")
	laptop.runSQL("CALL mesh_branch('draft')")
	laptop.runSQL("INSERT INTO visits VALUES (3, 1, REPEAT('d', 20000))", "--branch", "draft")
	laptop.runCommand("sync", server.SyncAddress)
	for _, collector := range []testNode{server, witness} {
		witness.runCommand("sync", server.SyncAddress)
		collector.collectAll()
		collector.requireValueCount(0)
	}
	witness.stop()

	laptop.runCommand("revert", readDeletion)
	laptop.requireFailure("row [2] of table visits: the lazy value", "revert", unreadDeletion)
	laptop.requireResponse(409, "POST", "/revert", `{"commit": "`+unreadDeletion+`"}`)
	laptop.requireResponse(200, "POST", "/revert", `{"commit": "`+unreadDeletion+`", "allow_missing_values": true}`)
	laptop.runCommand("merge", "draft")
	laptop.runCommand("sync", server.SyncAddress)
	laptop.stop()
	server.requireVisitPhoto(1, read)
	server.requireVisitPhoto(3, []byte(strings.Repeat("d", 20000)))
	hash := valuestore.ComputeKey(unread).Hash
	require.Equal(t, hex.EncodeToString(hash[:]), server.runSQL("SELECT sha256 FROM mesh_missing_values"))
	require.EqualValues(t, 1, server.getStatus().MissingValueCount)
}

func TestLazyValuesFollowAStateSyncAndARestoredServer(t *testing.T) {
	c, east, west := newValueCluster(t)
	laptop := c.joinNode("laptop", east)
	west.stop()
	restored := c.copyNode("restored", west)
	photo := laptop.start().insertVisitPhoto(1, 1)
	laptop.runCommand("sync", east.SyncAddress)
	require.Positive(t, east.collectAll().CommitsPruned)
	west.startServer().waitForValueFile(photo)
	laptop.collectAll()

	// Only the laptop's pin is left.
	laptop.stop()
	east.stop()
	west.stop()
	restored.startServer()
	laptop.runCommand("sync", restored.SyncAddress)
	restored.requireVisitPhoto(1, photo)
}

func TestLazyValuesInExportsAndImports(t *testing.T) {
	c, east, west := newValueCluster(t)
	photo := east.insertVisitPhoto(1, 1)
	laptop, path := c.joinNode("laptop", east), filepath.Join(t.TempDir(), "visits.csv")
	for _, failedPath := range []string{path, path + ".parquet"} {
		laptop.requireFailure("row [1] of table visits: the lazy value", "export", "visits", failedPath)
		require.NoFileExists(t, failedPath)
	}
	laptop.start(east).runCommand("export", "visits", path)
	require.Contains(t, laptop.runSQL("SHOW CREATE TABLE visits"), "mesh:merge=lazy")

	west.runSQL("CREATE TABLE copies LIKE visits")
	west.runCommand("import", "copies", path)
	c.requireConverged(west, laptop)
	require.NoError(t, os.Remove(laptop.getValuePath(photo)))
	require.Equal(t, "copies; visits", laptop.runSQL("SELECT table_name FROM mesh_missing_values ORDER BY 1"))
	require.Equal(t, "1", laptop.runSQL("SELECT c.note = v.note FROM copies c JOIN visits v USING (id) WHERE id = 1"))
}

func TestLazyValuesSurviveSchemaChangesOnANodeThatLacksThem(t *testing.T) {
	c, east, west := newValueCluster(t)
	photo := east.insertVisitPhoto(1, 1)
	west.runCommand("sync", east.SyncAddress)
	laptop := c.joinWithFlags("laptop", east, "--admin")
	cursor := east.runSQL("SELECT mesh_change_cursor()")
	laptop.runSQL(`CREATE TABLE letters (id INT PRIMARY KEY); ALTER TABLE visits MODIFY note MEDIUMBLOB, ADD seen INT NOT NULL DEFAULT 1;
		ALTER TABLE visits RENAME COLUMN note TO image; RENAME TABLE visits TO photos; UPDATE photos SET seen = 2 WHERE id = 1;
		CALL mesh_set_policy('photos', 'image', 'conflict'); RENAME TABLE photos TO visits; ALTER TABLE visits RENAME COLUMN image TO note`)
	for _, clause := range []string{"MODIFY note BLOB", "MODIFY note LONGTEXT", "ADD KEY (note(4))"} {
		laptop.requireFailure("note", "sql", "ALTER TABLE visits "+clause)
	}
	drop := laptop.commitSQL(setDropCutoff + "ALTER TABLE visits DROP note")
	laptop.runCommand("sync", east.SyncAddress)
	require.Contains(t, east.runCommand("changes", "--cursor", cursor), fmt.Sprintf("%d bytes", syncedPhotoBytes))
	east.runCommand("gc")
	east.runCommand("revert", drop)
	east.requireVisitPhoto(1, photo)
	laptop.start(east).runCommand("sync", east.SyncAddress)
	laptop.requireVisitPhoto(1, photo)
}

func TestLazyValuesInEncryptedDirectories(t *testing.T) {
	c := newMixedCluster(t)
	server := c.addEncryptedNode("server")
	require.NoError(t, server.Init(c.ctx))
	server.startServer().runSQL(scopeSchema + "; CALL mesh_set_policy('visits', 'note', 'lazy')")
	laptop, plain := c.joinEncrypted("laptop", server), c.joinNode("plain", server)
	content := []byte(strings.Repeat(plaintextMarker, 5000))
	laptop.runSQL("INSERT INTO visits VALUES (1, 1, REPEAT('" + plaintextMarker + "', 5000)), (2, 1, REPEAT('x', 20000)); DELETE FROM visits WHERE id = 2")
	require.EqualValues(t, 2, runJSON[api.Status](laptop, "status").UnconfirmedValueCount)
	laptop.runCommand("sync", server.SyncAddress)
	require.Zero(t, runJSON[api.Status](laptop, "status").UnconfirmedValueCount)
	plain.start(server).runCommand("sync", server.SyncAddress)
	plain.requireVisitPhoto(1, content)
	backup := filepath.Join(t.TempDir(), "backup")
	server.runCommand("backup", backup)
	for _, encrypted := range []testNode{server, laptop} {
		encrypted.collectAll()
		encrypted.runCommand("verify")
		require.Equal(t, "50000", encrypted.runSQL("SELECT LENGTH(note) FROM visits WHERE id = 1"))
	}
	for _, directory := range []string{server.Directory, laptop.Directory, backup} {
		valuePaths := assertEncrypted(t, filepath.Join(directory, valuestore.DirectoryName))
		require.NotEmpty(t, valuePaths)
	}
}
