package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/app/cluster"
	"meshdb/internal/history"
)

const noteSchema = "CREATE TABLE notes (id INT AUTO_INCREMENT PRIMARY KEY, body VARCHAR(40))"

// addNote inserts a row with a generated key, and returns the commit.
func (n testNode) addNote(body string) string {
	n.t.Helper()
	return n.commitSQL("INSERT INTO notes (body) VALUES ('" + body + "')")
}

// replaceDirectory crashes the node, and moves backupDirectory to its data directory.
func (n testNode) replaceDirectory(backupDirectory string) {
	n.t.Helper()
	require.NoError(n.t, n.Kill())
	require.NoError(n.t, os.RemoveAll(n.Directory))
	require.NoError(n.t, os.Rename(backupDirectory, n.Directory))
}

func TestRestoredServerWritesBeforeItMeetsAPeer(t *testing.T) {
	t.Parallel()
	for name, isCollected := range map[string]bool{"retained": false, "collected": true} {
		t.Run(name, func(t *testing.T) {
			group := startDisconnectedNodes(t, patientSchema+";"+noteSchema, "clinic", "district", "laptop")
			clinic, district := group[0], group[1]
			backup := clinic.addNode("backup").Directory
			clinic.addNote("in the backup")
			clinic.runCommand("backup", backup)
			lostCommit := clinic.addNote("after the backup")
			clinic.runSQL("UPDATE patients SET phone = 'before' WHERE id = 1; DELETE FROM patients WHERE id = 3")
			district.syncWith(clinic)
			if isCollected {
				require.EqualValues(t, 1, district.collectAll().TombstonesCollected)
			}

			clinic.replaceDirectory(backup)
			require.NoError(t, clinic.Launch(cluster.ServeOptions{}))
			clinic.waitForLogText("has lost commits")
			clinic.requireFailure("it started from a backup", "sql", "SELECT 1")
			clinic.runCommand("accept-loss")
			require.NotEqual(t, lostCommit, clinic.addNote("after the restore"))
			clinic.runSQL("UPDATE patients SET phone = 'after' WHERE id IN (1, 3)")
			group[2].syncWith(clinic)
			group.syncAll()
			group.requireRows("SELECT body FROM notes", "in the backup", "after the backup", "after the restore")
			group.requireRows("SELECT id, phone FROM patients", "1|after", "2|")
			group.requireConflicts("update patients [1] phone", "delete patients [3]")
		})
	}
}

func TestRestoredServerCatchesUpBeforeItAnswers(t *testing.T) {
	group := startLargeClinic(t).addMembers("district")
	clinic, district := group[0], group[1]
	backup := clinic.addNode("backup").Directory
	clinic.runCommand("backup", backup)
	clinic.runSQL("UPDATE patients SET phone = 'after the backup'")
	district.syncWith(clinic)

	clinic.replaceDirectory(backup)
	clinic.start(district)
	group.requireRows("SELECT DISTINCT phone FROM patients", "after the backup")
	group.requireConflicts()
}

func TestBackupCatchesUpByBundleBeforeItIsServed(t *testing.T) {
	t.Parallel()
	for name, isAnswered := range map[string]bool{"answer": true, "bundle from before the restore": false} {
		t.Run(name, func(t *testing.T) {
			group := startDisconnectedNodes(t, noteSchema, "clinic", "laptop", "tablet")
			clinic, laptop := group[0], group[1]
			backup, request, reply := filepath.Join(t.TempDir(), "backup"), filepath.Join(t.TempDir(), "request"), filepath.Join(t.TempDir(), "reply")
			clinic.runCommand("backup", backup)
			laptop.runCommand("bundle", "write", "clinic", reply)
			clinic.addNote("lost")
			laptop.syncWith(clinic)
			clinic.replaceDirectory(backup)
			clinic.syncWith(group[2]) // a backup without a server needs every full member
			clinic.runCommand("bundle", "write", "laptop", request)
			if isAnswered {
				laptop.runCommand("bundle", "apply", request)
				laptop.runCommand("bundle", "write", "clinic", reply)
			}
			clinic.runCommand("bundle", "apply", reply)
			if isAnswered {
				clinic.start()
				require.Equal(t, "lost", clinic.runSQL("SELECT body FROM notes"))
				return
			}
			require.NoError(t, clinic.Launch(cluster.ServeOptions{}))
			clinic.waitForLogText("has lost commits")
			clinic.requireFailure("has lost commits", "sql", "SELECT 1")
		})
	}
}

func TestOpenConnectionFailsOnceTheNodeLearnsOfLostCommits(t *testing.T) {
	group := startDisconnectedNodes(t, noteSchema, "clinic", "laptop")
	clinic, laptop := group[0], group[1]
	laptop.stop()
	oldDisk := laptop.copyNode("old-disk", laptop)
	laptop.addNote("lost")
	laptop.start().syncWith(clinic)
	laptop.replaceDirectory(oldDisk.Directory)
	connection, err := laptop.start().openSQL("main").Conn(laptop.ctx)
	require.NoError(t, err)
	defer connection.Close()

	bundle := filepath.Join(t.TempDir(), "laptop.bundle")
	clinic.runCommand("bundle", "write", "laptop", bundle)
	laptop.requireFailure("out of order", "bundle", "apply", bundle)
	var body string
	readNote := func() error { return connection.QueryRowContext(laptop.ctx, "SELECT body FROM notes").Scan(&body) }
	require.ErrorContains(t, readNote(), "has lost commits")
	laptop.syncWith(clinic)
	require.NoError(t, readNote())
	require.Equal(t, "lost", body)
}

func TestBothCopiesOfAClonedLaptopWrite(t *testing.T) {
	group := startDisconnectedNodes(t, patientSchema+";"+noteSchema, "clinic", "laptop")
	laptop := group[1]
	laptop.addNote("before the clone")
	laptop.stop()
	clone := laptop.copyNode("clone", laptop).start()
	laptop.start()
	group = append(group, clone)
	for _, round := range []string{"1", "2"} {
		require.NotEqual(t, laptop.addNote("laptop "+round), clone.addNote("clone "+round))
		group.syncAll()
	}
	laptop.runSQL("UPDATE patients SET phone = 'laptop' WHERE id = 1")
	clone.runSQL("UPDATE patients SET phone = 'clone' WHERE id = 1")
	clone.syncWith(laptop)

	// Both copies also keep a link to the clinic at the same time.
	for _, member := range group[1:] {
		member.stop()
		member.start(group[0]).addNote(member.Name + " 3")
	}
	laptop.requireConverged(group...)
	group.requireRows("SELECT body FROM notes", "before the clone", "laptop 1", "clone 1", "laptop 2", "clone 2", "laptop 3", "clone 3")
	group.requireConflicts("update patients [1] phone")
}

func TestEmptyDiskIsInvitedAgainAndGetsItsCommitsBack(t *testing.T) {
	group := startDisconnectedNodes(t, noteSchema, "clinic", "laptop", "tablet")
	clinic, laptop, tablet := group[0], group[1], group[2]
	laptop.addNote("synced to the clinic")
	laptop.syncWith(clinic)
	lostCommit := laptop.addNote("synced to the tablet")
	laptop.syncWith(tablet)

	require.NoError(t, laptop.Kill())
	require.NoError(t, os.RemoveAll(laptop.Directory))
	require.NoError(t, laptop.Enrol(clinic.ctx, clinic.Node, clinic.Node))
	require.NotEqual(t, lostCommit, laptop.start().addNote("on the new disk"))
	laptop.syncWith(tablet)
	group.syncAll()
	group.requireRows("SELECT body FROM notes", "synced to the clinic", "synced to the tablet", "on the new disk")
	group.requireConflicts()
}

func TestVersionVectorsDoNotGrowOverRestarts(t *testing.T) {
	group := startDisconnectedNodes(t, patientSchema, "clinic", "laptop")
	clinic, laptop := group[0], group[1]
	editAfterRestarts := func(restartCount int) (idleSyncBytes int64) {
		for range restartCount {
			for _, member := range group {
				member.killAndStart()
				member.runSQL("UPDATE patients SET phone = LEFT(UUID(), 20) WHERE id = 1")
				laptop.syncWith(clinic)
			}
		}
		traffic := laptop.syncWith(clinic)
		return traffic.BytesSent + traffic.BytesReceived
	}
	initialBytes := editAfterRestarts(1)
	// An entry for each of these 30 epochs would add at least 9 bytes in each direction.
	require.Less(t, editAfterRestarts(15), initialBytes+100)
	require.Len(t, runJSON[history.RowHistory](clinic, "history", "patients", "1").Events[0].VersionVector, 2)
	group.requireConflicts()
}
