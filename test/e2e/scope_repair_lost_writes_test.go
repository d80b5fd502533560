package e2e

import (
	"cmp"
	"testing"

	"github.com/stretchr/testify/require"
)

const listRowConflicts = "SELECT CONCAT_WS(' ', kind, table_name, row_key, column_name) AS line FROM mesh_conflicts ORDER BY line"

// restoreAndRepair replaces the only server by image, and repairs laptops in order.
func restoreAndRepair(server, image testNode, laptops ...testNode) {
	server.replaceDirectory(image.Directory)
	server.startServer()
	for _, laptop := range laptops {
		laptop.runCommand("repair", "--peer", server.SyncAddress)
		laptop.requireScopeOf(server)
	}
}

func TestScopedRepairRepeatsLostWritesOfOtherNodes(t *testing.T) {
	t.Parallel()
	const drugSchema = `CREATE TABLE archive (id INT PRIMARY KEY);
CREATE TABLE drugs (id INT PRIMARY KEY, stock INT COMMENT 'mesh:merge=sum', highest INT COMMENT 'mesh:merge=max', latest INT COMMENT 'mesh:merge=latest', dose INT);
INSERT INTO drugs VALUES (1, 100, 9, 1, 5), (2, 0, 0, 0, 0); CALL mesh_set_scope_table('drugs', 'shared_writable')`
	const listRows = `SELECT CONCAT_WS(' ', id, patient_id, CAST(note AS CHAR)) AS line FROM visits UNION ALL SELECT CONCAT_WS(' ', id, clinic, chart) FROM patients
UNION ALL SELECT CONCAT_WS(' ', id, stock, highest, latest, dose) FROM drugs ORDER BY line`
	// The stale laptop downloads between the two functions, and the current one after both.
	type lostWork func(server testNode, previousCommit string) (commitID string)
	commitSQL := func(script string) lostWork {
		return func(server testNode, _ string) string { return server.commitSQL(script) }
	}
	revertPrevious := func(server testNode, previousCommit string) string {
		return server.runCommand("revert", previousCommit)
	}
	mergeBranch := func(server testNode, _ string) string {
		return server.runSQL("CALL mesh_branch('work'); UPDATE `main@work`.drugs SET dose = 7 WHERE id = 1; CALL mesh_merge('work')")
	}
	insertDrug := commitSQL("INSERT INTO drugs VALUES (3, 3, 3, 3, 3)")
	for name, testCase := range map[string]struct {
		first, second lostWork
		// The conflicts are those after a repair of the stale laptop first, and of the current one first.
		expectedConflicts [2]string
	}{
		"deleted patient": {insertDrug, commitSQL("DELETE FROM patients WHERE id = 1"), [2]string{"delete patients [1]; delete visits [10]"}},
		"archived visit":  {insertDrug, commitSQL("BEGIN; INSERT INTO archive VALUES (10); DELETE FROM visits WHERE id = 10; COMMIT"), [2]string{"delete visits [10]"}},
		"lost insert and deletion": {commitSQL("INSERT INTO visits VALUES (11, 1, 'new')"), commitSQL("DELETE FROM visits WHERE id = 11"),
			[2]string{"delete visits [11]", "none"}},
		"lost insert and update": {commitSQL("INSERT INTO visits VALUES (11, 1, 'new')"), commitSQL("UPDATE visits SET note = 'newer' WHERE id = 11"),
			[2]string{"update visits [11] note", "none"}},
		"replaced row":               {insertDrug, commitSQL("REPLACE INTO visits VALUES (10, 2, 'other')"), [2]string{"delete visits [10]"}},
		"key update":                 {insertDrug, commitSQL("UPDATE visits SET id = 12 WHERE id = 10"), [2]string{"none"}},
		"policies":                   {insertDrug, commitSQL("UPDATE drugs SET stock = stock - 5, highest = 4, latest = 2 WHERE id = 1"), [2]string{"none"}},
		"reverted difference":        {commitSQL("UPDATE drugs SET stock = stock - 5 WHERE id = 1"), revertPrevious, [2]string{"none"}},
		"reverted update":            {commitSQL("UPDATE drugs SET dose = 500 WHERE id = 1"), revertPrevious, [2]string{"update drugs [1] dose"}},
		"raised and lowered maximum": {insertDrug, commitSQL("UPDATE drugs SET highest = 88 WHERE id = 1; UPDATE drugs SET highest = 4 WHERE id = 1"), [2]string{"none"}},
		"branch merge":               {insertDrug, mergeBranch, [2]string{"update drugs [1] dose"}},
		"transfer":                   {insertDrug, commitSQL("UPDATE patients SET clinic = 1 WHERE id = 3"), [2]string{"update patients [3] clinic"}},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			east := c.initNode("east").startServer()
			east.runSQL(scopeSchema + "; " + drugSchema)
			stale, current := c.joinScoped("stale", "east", east), c.joinScoped("current", "east", east)
			east.stop()
			image := c.copyNode("image", east)
			firstCommit := testCase.first(east.startServer(), "")
			stale.syncWith(east)
			testCase.second(east, firstCommit)
			current.syncWith(east)
			expectedRows := east.runSQL(listRows)
			east.stop()
			reversed := []testNode{c.copyNode("current-copy", current), c.copyNode("stale-copy", stale)}
			images := []testNode{image, c.copyNode("second-image", image)}

			for index, laptops := range [][]testNode{{stale, current}, reversed} {
				restoreAndRepair(east, images[index], laptops...)
				require.Equal(t, expectedRows, east.runSQL(listRows), "order %d", index)
				require.Equal(t, cmp.Or(testCase.expectedConflicts[index], testCase.expectedConflicts[0]), cmp.Or(east.runSQL(listRowConflicts), "none"), "order %d", index)
			}
		})
	}
}

func TestScopedRepairsOfAuthorAndReaderOpenNoConflict(t *testing.T) {
	t.Parallel()
	for _, order := range [][2]string{{"author", "reader"}, {"reader", "author"}} {
		t.Run(order[0], func(t *testing.T) {
			c := newCluster(t)
			east := c.initNode("east").startServer()
			east.runSQL(scopeSchema)
			author, reader := c.joinScoped("author", "east", east), c.joinScoped("reader", "east", east)
			east.stop()
			image := c.copyNode("image", east)
			east.startServer().runSQL("UPDATE patients SET note = 'lost' WHERE id = 3")
			author.syncWith(east)
			author.start(east).runSQL("UPDATE visits SET note = 'first' WHERE id = 10; DELETE FROM visits WHERE id = 20; INSERT INTO visits VALUES (11, 1, 'first'), (12, 1, 'first')")
			author.syncWith(east)
			reader.syncWith(east)
			east.stop()
			author.runSQL("UPDATE visits SET note = 'second' WHERE id IN (10, 11); DELETE FROM visits WHERE id = 12")
			author.stop()

			laptops := map[string]testNode{"author": author, "reader": reader}
			restoreAndRepair(east, image, laptops[order[0]], laptops[order[1]])
			require.Equal(t, "10|second; 11|second; 30|v; 40|v", east.runSQL(listVisits))
			require.Empty(t, east.runSQL(listRowConflicts))
		})
	}
}

func TestSecondScopedRepairReportsNoRepeatedCommitAsLost(t *testing.T) {
	c := newCluster(t)
	east := c.initNode("east").startServer()
	east.runSQL(scopeSchema)
	first, second := c.joinScoped("first", "east", east), c.joinScoped("second", "east", east)
	east.stop()
	image := c.copyNode("image", east)
	east.startServer().runSQL("UPDATE patients SET note = 'lost' WHERE id = 1")
	first.syncWith(east)
	second.syncWith(east)
	east.stop()
	restoreAndRepair(east, image, first)
	require.NotRegexp(t, `"lost_commits":\s*\[\s*\{`, second.runCommand("repair", "--json", "--peer", east.SyncAddress))
	require.Equal(t, "1", east.runSQL("SELECT id FROM patients WHERE note = 'lost'"))
}

func TestScopedRepairDeliversSealedCopiesOfDamagedStore(t *testing.T) {
	c, east, west := newScopedCluster(t)
	laptop := editOnIsolatedServer(c, east, west, func() {})
	laptop.removeManifests("store")

	require.Contains(t, laptop.runCommand("repair", "--peer", west.startServer().SyncAddress), "No edit is lost")
	require.Equal(t, visitsAfterIsolation, west.runSQL(listVisits))
	require.Empty(t, west.runSQL(listRowConflicts))
	laptop.requireScopeOf(west)
}

func TestScopedRepairChangesNothingWhileAnotherServerCanHoldItsBase(t *testing.T) {
	c, east, west := newScopedCluster(t)
	laptop := c.joinScoped("laptop", "east", east)
	c.requireConverged(east, west)
	west.stop()
	image := c.copyNode("image", west)
	east.runSQL("INSERT INTO visits VALUES (11, 1, 'server')")
	c.requireConverged(east, west.startServer())
	// The download has no sealed copy once east has received the confirmation of west.
	for laptop.syncWith(east); laptop.getStatus().Scope.SealedCommitCount > 0; {
		laptop.syncWith(east)
	}
	laptop.runSQL("UPDATE visits SET note = 'laptop'")
	east.stop()
	west.replaceDirectory(image.Directory)
	laptop.removeManifests("store")

	laptop.requireFailure("name another --peer", "repair", "--peer", west.startServer().SyncAddress)
	require.Contains(t, laptop.runCommand("repair", "--peer", east.startServer().SyncAddress), "No edit is lost")
	require.Equal(t, "10|laptop; 11|laptop; 20|laptop; 30|v; 40|v", east.runSQL(listVisits))
}

func TestScopedRepairOfStaleLaptopUndoesNoRevert(t *testing.T) {
	c := newCluster(t)
	east := c.initNode("east").startServer()
	east.runSQL(scopeSchema + "; ALTER TABLE patients ADD highest INT COMMENT 'mesh:merge=max'; UPDATE patients SET highest = 5")
	stale, current := c.joinScoped("stale", "east", east), c.joinScoped("current", "east", east)
	east.stop()
	image := c.copyNode("image", east)
	mistake := east.startServer().commitSQL("BEGIN; DELETE FROM patients WHERE id = 1; UPDATE patients SET highest = 88 WHERE id = 2; COMMIT")
	stale.syncWith(east)
	east.runCommand("revert", mistake)
	current.syncWith(east)

	restoreAndRepair(east, image, current, stale)
	require.Equal(t, "10|v; 20|v; 30|v; 40|v", east.runSQL(listVisits))
	require.Equal(t, "1|5; 2|5", east.runSQL("SELECT id, highest FROM patients WHERE clinic = 1 ORDER BY id"))
	require.Equal(t, "delete patients [1]; delete visits [10]", east.runSQL(listRowConflicts))
}

func TestScopedRepairOfDeletionKeepsRepeatedReplacement(t *testing.T) {
	c := newCluster(t)
	east := c.initNode("east").startServer()
	east.runSQL(scopeSchema)
	author, reader := c.joinScoped("author", "east", east), c.joinScoped("reader", "east", east)
	east.stop()
	image := c.copyNode("image", east)
	east.startServer().runSQL("REPLACE INTO visits VALUES (10, 1, 'replaced')")
	author.syncWith(east)
	author.runSQL("DELETE FROM visits WHERE id = 10")
	author.syncWith(east)
	reader.syncWith(east)

	restoreAndRepair(east, image, reader, author)
	require.Equal(t, "20|v; 30|v; 40|v", east.runSQL(listVisits))
	require.Equal(t, "delete visits [10]", east.runSQL(listRowConflicts))
}

func TestScopedRepairRepeatsRevertOfDeletionAndMaximum(t *testing.T) {
	t.Parallel()
	const mistake = "BEGIN; DELETE FROM patients WHERE id = 1; UPDATE patients SET highest = 88 WHERE id = 2; COMMIT"
	for _, writer := range []string{"laptop", "stale laptop", "server before the backup", "server, with a stale laptop first"} {
		t.Run(writer, func(t *testing.T) {
			c := newCluster(t)
			east := c.initNode("east").startServer()
			east.runSQL(scopeSchema + "; ALTER TABLE patients ADD highest INT COMMENT 'mesh:merge=max'; UPDATE patients SET highest = 5")
			stale, current := c.joinScoped("stale", "east", east), c.joinScoped("current", "east", east)
			reverted, laptops := "", []testNode{current}
			if writer == "server before the backup" {
				reverted = east.commitSQL(mistake)
			}
			east.stop()
			image := c.copyNode("image", east)
			east.startServer().runSQL("UPDATE patients SET note = 'lost' WHERE id = 3")
			current.syncWith(east)
			if writer == "laptop" {
				reverted = current.start(east).commitSQL(mistake)
				current.syncWith(east)
				current.stop()
			} else if writer == "stale laptop" {
				stale.syncWith(east)
				reverted, laptops = stale.start(east).commitSQL(mistake), []testNode{current, stale}
				stale.syncWith(east)
				stale.stop()
			} else if reverted == "" {
				reverted, laptops = east.commitSQL(mistake), []testNode{stale, current}
				stale.syncWith(east)
			}
			east.runCommand("revert", reverted)
			current.syncWith(east)

			restoreAndRepair(east, image, laptops...)
			require.Equal(t, "10|v; 20|v; 30|v; 40|v", east.runSQL(listVisits))
			require.Equal(t, "1|5; 2|5", east.runSQL("SELECT id, highest FROM patients WHERE clinic = 1 ORDER BY id"))
		})
	}
}

func TestScopedRepairRepeatsRevertOfRevertedMaximum(t *testing.T) {
	c := newCluster(t)
	east := c.initNode("east").startServer()
	east.runSQL(scopeSchema + "; ALTER TABLE patients ADD highest INT COMMENT 'mesh:merge=max'; UPDATE patients SET highest = 5")
	stale, current := c.joinScoped("stale", "east", east), c.joinScoped("current", "east", east)
	east.stop()
	image := c.copyNode("image", east)
	reverted := east.commitSQL("CALL mesh_revert('" + east.startServer().commitSQL("UPDATE patients SET highest = 88 WHERE id = 2") + "')")
	stale.syncWith(east)
	east.runCommand("revert", reverted)
	current.syncWith(east)

	restoreAndRepair(east, image, stale, current)
	require.Equal(t, "88", east.runSQL("SELECT highest FROM patients WHERE id = 2"))
}
