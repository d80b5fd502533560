package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/cluster"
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

// restoreWithoutNotes backs up n, gives each of holders one more note than the previous one, and leaves n stopped on the backup.
func (n testNode) restoreWithoutNotes(holders ...testNode) {
	n.t.Helper()
	backup := filepath.Join(n.t.TempDir(), "backup")
	n.runCommand("backup", backup)
	for _, holder := range holders {
		n.addNote(holder.Name)
		holder.syncWith(n)
	}
	n.replaceDirectory(backup)
}

// launchWithLoss serves n, which has lost commits, without a peer.
func (n testNode) launchWithLoss() {
	n.t.Helper()
	require.NoError(n.t, os.Truncate(n.LogPath, 0))
	require.NoError(n.t, n.Launch(cluster.ServeOptions{}))
	n.waitForLogText("has lost commits")
}

func TestRestoredServerWaitsForEachLaptop(t *testing.T) {
	t.Parallel()
	for name, endWait := range map[string]func(clinic, laptop, tablet testNode){
		"sync":        func(clinic, _, tablet testNode) { clinic.syncWith(tablet) },
		"accept-loss": func(clinic, _, _ testNode) { clinic.runCommand("accept-loss") },
		"revocation": func(clinic, laptop, _ testNode) {
			laptop.runCommand("members", "revoke", "tablet")
			clinic.syncWith(laptop)
		},
	} {
		t.Run(name, func(t *testing.T) {
			group := startDisconnectedNodes(t, noteSchema, "laptop", "clinic", "stale", "tablet")
			laptop, clinic, stale, tablet := group[0], group[1], group[2], group[3]
			clinic.restoreWithoutNotes(laptop, tablet)
			clinic.launchWithLoss()
			clinic.syncWith(stale)
			clinic.requireFailure("has lost commits", "sql", "SELECT 1")
			require.NoError(t, clinic.Kill())
			clinic.launchWithLoss()
			clinic.syncWith(laptop)
			clinic.requireFailure("can hold them (tablet)", "sql", "SELECT 1")
			endWait(clinic, laptop, tablet)
			expected := "laptop"
			if name == "sync" {
				expected = "laptop; tablet"
			}
			require.Equal(t, expected, clinic.runSQL("SELECT body FROM notes ORDER BY body"))
		})
	}
}

func TestRestoredServerNeedsNoLaptopAfterAnotherServer(t *testing.T) {
	group := startDisconnectedNodes(t, noteSchema, "clinic", "district", "laptop")
	clinic, district := group[0], group[1]
	clinic.restoreWithoutNotes(district)
	district.stop()
	require.NoError(t, district.Start(district.ctx, cluster.ServeOptions{Advertise: true}))
	clinic.launchWithLoss()
	clinic.syncWith(district)
	require.Equal(t, "district", clinic.runSQL("SELECT body FROM notes"))
}

func TestBackupCatchesUpBeforeItIsServed(t *testing.T) {
	t.Parallel()
	sendBundle := func(writer, recipient testNode) {
		path := filepath.Join(writer.t.TempDir(), "bundle")
		writer.runCommand("bundle", "write", recipient.Name, path)
		recipient.runCommand("bundle", "apply", path)
	}
	for name, catchUp := range map[string]func(clinic, member testNode){
		"link": func(clinic, member testNode) { clinic.syncWith(member) },
		"bundles": func(clinic, member testNode) {
			sendBundle(clinic, member)
			sendBundle(member, clinic)
		},
	} {
		for extent, isComplete := range map[string]bool{"complete": true, "partial": false} {
			t.Run(name+" "+extent, func(t *testing.T) {
				group := startDisconnectedNodes(t, noteSchema, "clinic", "laptop", "tablet")
				clinic, laptop, tablet := group[0], group[1], group[2]
				oldBundle := filepath.Join(t.TempDir(), "bundle")
				tablet.runCommand("bundle", "write", "clinic", oldBundle)
				clinic.restoreWithoutNotes(laptop, tablet)
				catchUp(clinic, laptop)
				if isComplete {
					catchUp(clinic, tablet)
					clinic.start()
				} else {
					clinic.runCommand("bundle", "apply", oldBundle)
					clinic.launchWithLoss()
					clinic.requireFailure("can hold them (tablet)", "sql", "SELECT 1")
					catchUp(clinic, tablet)
				}
				require.Equal(t, "laptop; tablet", clinic.runSQL("SELECT body FROM notes ORDER BY body"))
			})
		}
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
