package e2e

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRepairRewritesScopedEditsAfterTheOnlyServerIsRestored(t *testing.T) {
	c := newCluster(t)
	east := c.initNode("east").startServer()
	east.runSQL(scopeSchema)
	laptop, other := c.joinScoped("laptop", "east", east), c.joinScoped("other", "east", east)
	east.stop()
	image := c.copyNode("image", east)
	east.startServer().runSQL("INSERT INTO patients VALUES (5, 1, 'c5', 'e'); INSERT INTO visits VALUES (50, 5, 'server'), (51, 5, 'deleted'), (52, 5, 'server')")
	laptop.runSQL("INSERT INTO visits VALUES (11, 1, 'uploaded')")
	laptop.syncWith(east)
	east.runSQL("DELETE FROM visits WHERE id = 51")
	laptop.syncWith(east)
	other.syncWith(east)
	laptop.runSQL("UPDATE visits SET note = 'laptop' WHERE id IN (10, 50); DELETE FROM visits WHERE id = 20")
	other.runSQL("INSERT INTO visits VALUES (53, 5, 'other'); UPDATE visits SET note = 'other' WHERE id = 52")

	east.replaceDirectory(image.Directory)
	east.startServer()
	laptop.requireFailure("repair --peer", "sync", "--peer", east.SyncAddress)
	for _, repaired := range []testNode{laptop, other} {
		require.Contains(t, repaired.runCommand("repair", "--peer", east.SyncAddress), "commits that the servers have lost")
		repaired.requireScopeOf(east)
	}
	require.Equal(t, "10|laptop; 11|uploaded; 30|v; 40|v; 50|laptop; 52|other; 53|other", east.runSQL(listVisits))
	require.Empty(t, east.runSQL("SELECT kind, row_key FROM mesh_conflicts"))
}

func TestRepairRewritesScopedValuesOfAnotherType(t *testing.T) {
	t.Parallel()
	const retype = "ALTER TABLE doses MODIFY dose DECIMAL(9,2)"
	for name, testCase := range map[string]struct{ lostChange, laterChange, expectedConflicts string }{
		"lost retype":       {retype, "DO 0", "schema"},
		"concurrent retype": {"INSERT INTO doses VALUES (2, 2)", retype, ""},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			east := c.initNode("east").startServer()
			east.runSQL(scopeSchema)
			east.runSQL("CREATE TABLE doses (id INT PRIMARY KEY, dose INT); CALL mesh_set_scope_table('doses', 'shared')")
			laptop := c.joinScoped("laptop", "east", east)
			east.stop()
			image := c.copyNode("image", east)
			east.startServer().runSQL(testCase.lostChange)
			laptop.syncWith(east)
			laptop.runSQL("INSERT INTO doses VALUES (1, 7.25)")
			east.replaceDirectory(image.Directory)
			east.startServer().runSQL(testCase.laterChange)

			expectedDose := laptop.runSQL("SELECT CAST(dose AS DECIMAL(9,2)) FROM doses WHERE id = 1")
			laptop.runCommand("repair", "--peer", east.SyncAddress)
			laptop.requireScopeOf(east)
			require.Equal(t, testCase.expectedConflicts, east.runSQL("SELECT kind FROM mesh_conflicts"))
			east.runSQL(retype)
			require.Equal(t, expectedDose, east.runSQL("SELECT dose FROM doses WHERE id = 1"))
		})
	}
}

func TestRepairOfAScopedNodeKeepsItsCommitIDs(t *testing.T) {
	c, east, west := newScopedCluster(t)
	laptop := c.joinScoped("laptop", "east", east)
	c.requireConverged(east, west)
	west.stop()
	east.runSQL("INSERT INTO visits VALUES (11, 1, 'server')")
	laptop.syncWith(east)
	require.Contains(t, laptop.runCommand("repair", "--peer", east.SyncAddress), "Found no damage")
	unsent := laptop.commitSQL("UPDATE visits SET note = 'laptop'")
	east.runSQL("UPDATE patients SET clinic = 2 WHERE id = 2")
	east.stop()
	laptop.removeManifests("store")
	laptop.requireFailure("add --peer", "repair", "--offline")

	require.Contains(t, laptop.runCommand("repair", "--peer", west.startServer().SyncAddress), "No edit is lost")
	c.requireConverged(east.startServer(), west)
	laptop.syncWith(east)
	require.Equal(t, "1", east.runSQL("SELECT COUNT(*) FROM mesh_commits WHERE id = '"+unsent+"'"))
	require.Equal(t, "10|laptop; 11|laptop; 20|laptop; 30|v; 40|v", east.runSQL(listVisits))
	laptop.requireScopeOf(east)
}

func TestBackupOfAScopedNodeHasItsSealedCopies(t *testing.T) {
	c, east, west := newScopedCluster(t)
	laptop, backup := editOnIsolatedServer(c, east, west, func() {}), filepath.Join(t.TempDir(), "backup")
	laptop.runCommand("backup", backup)
	laptop.replaceDirectory(backup)
	laptop.start(west.startServer())
	west.waitForRows(listVisits, visitsAfterIsolation)
}

func TestRepairKeepsScopedEditsThatTheNewDownloadCannotShow(t *testing.T) {
	const migration = "ALTER TABLE patients ADD allergy TEXT; CREATE TABLE letters (id INT PRIMARY KEY, patient_id INT, FOREIGN KEY (patient_id) REFERENCES patients (id))"
	c := newCluster(t)
	east := c.initNode("east").startServer()
	east.runSQL(scopeSchema)
	laptop := c.joinScoped("laptop", "east", east)
	east.stop()
	image := c.copyNode("image", east)
	east.startServer().runSQL(migration + "; UPDATE patients SET clinic = 1 WHERE id = 3")
	laptop.syncWith(east)
	laptop.runSQL("UPDATE visits SET note = 'laptop' WHERE id = 30; UPDATE patients SET allergy = 'nuts' WHERE id IN (1, 3); INSERT INTO letters VALUES (1, 1)")
	east.replaceDirectory(image.Directory)
	east.startServer()

	laptop.requireFailure("repeat the lost schema changes", "repair", "--peer", east.SyncAddress)
	east.runSQL(migration)
	laptop.runCommand("repair", "--peer", east.SyncAddress)
	laptop.requireScopeOf(east)
	require.Equal(t, "10|v; 20|v; 30|laptop; 40|v", east.runSQL(listVisits))
	require.Equal(t, "1; 3; 1", east.runSQL("SELECT id FROM patients WHERE allergy = 'nuts' UNION ALL SELECT id FROM letters"))
}

func TestRepairOfScopedNodeRepeatsItsRevertAndLosesNoRowToPartOfAnotherNodesCommit(t *testing.T) {
	c := newCluster(t)
	east := c.initNode("east").startServer()
	east.runSQL(scopeSchema + "; CREATE TABLE archive (id INT PRIMARY KEY)")
	laptop := c.joinScoped("laptop", "east", east)
	east.stop()
	image := c.copyNode("image", east)
	east.startServer().runSQL("BEGIN; INSERT INTO archive VALUES (10); DELETE FROM visits WHERE id = 10; COMMIT; UPDATE patients SET clinic = 1 WHERE id = 3")
	laptop.syncWith(east)
	laptop.runCommand("revert", laptop.commitSQL("UPDATE visits SET note = 'mistake' WHERE id = 30"))
	east.replaceDirectory(image.Directory)
	east.startServer()

	laptop.runCommand("repair", "--peer", east.SyncAddress)
	laptop.requireScopeOf(east)
	require.Equal(t, "delete visits [10]; update patients [3] clinic", east.runSQL(listRowConflicts))
	east.runSQL("CALL mesh_resolve('" + east.runSQL("SELECT id FROM mesh_conflicts WHERE kind = 'delete'") + "', 'restore')")
	require.Equal(t, "10|v; 20|v; 30|v; 40|v", east.runSQL(listVisits))
}
