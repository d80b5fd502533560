package scopesync_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"meshdb/internal/sync/scopesync/scopetest"
)

func TestReturnToUniqueValueOfOutsideRowIsRefusedByItsStatement(t *testing.T) {
	server, laptop := newClinic(t)
	laptop.Run("UPDATE patients SET chart = 'S2'")
	laptop.Sync(server)
	laptop.Run("UPDATE patients SET chart = 'N2';\nBEGIN;\nUPDATE patients SET name = 'Eve'")
	_, err := laptop.TryRun("UPDATE patients SET chart = 'S2'")
	require.ErrorContains(t, err, "patients.by_chart that a row outside the scope has taken needs a full node")
	laptop.Run("COMMIT")
	laptop.Sync(server)
	assert.Equal(t, []string{"N2|Eve"}, server.Run("SELECT chart, name FROM patients WHERE id = 1"))
	assert.Empty(t, listConflicts(server))
}

// The laptop's patient shares its chart with an outside one, so the node cannot decide the conflicts of that chart's children.
func TestReturnToReferenceOfVerdictCommits(t *testing.T) {
	server, laptop := newClinic(t)
	server.Run(`ALTER TABLE visits ADD chart VARCHAR(40), ADD FOREIGN KEY (chart) REFERENCES patients (chart);
INSERT INTO patients VALUES (3, 1, 'N3', 'Ben')`)
	laptop.Sync(server)
	other := scopetest.NewLaptop(server, "second", "north")
	other.Run("UPDATE visits SET chart = 'N3'")
	laptop.Run("DELETE FROM patients WHERE id = 3;\nUPDATE patients SET chart = 'N3'")
	server.Run("UPDATE patients SET chart = 'N4' WHERE id = 3;\nUPDATE patients SET chart = 'N3' WHERE id = 2")
	other.Sync(server)
	laptop.Sync(server)
	require.Contains(t, listConflicts(laptop), "foreign_key|visits|[10]|NULL")
	laptop.Run("UPDATE visits SET chart = NULL;\nUPDATE visits SET chart = 'N3'")
	laptop.Sync(server)
	assert.NotContains(t, listConflicts(server), "foreign_key|visits|[10]|NULL")
}

func TestDeletionOfCollisionWithOutsideInsertIsRefused(t *testing.T) {
	for name, test := range map[string]struct{ insert, deletion string }{
		"root":    {"INSERT INTO patients VALUES (1, 2, NULL, 'secret twin')", "DELETE FROM patients"},
		"replace": {"INSERT INTO visits VALUES (10, 2, 1, 'secret twin')", "REPLACE INTO visits VALUES (10, 1, 1, 'new')"},
		"cascade": {"INSERT INTO visits VALUES (10, 2, 1, 'secret twin')", "DELETE FROM patients"},
	} {
		server, laptop := newClinic(t)
		south := scopetest.NewLaptop(server, "second", "south")
		south.Run(test.insert)
		south.Sync(server)
		laptop.Sync(server)
		_, err := laptop.TryRun(test.deletion)
		require.ErrorContains(t, err, "was also inserted outside the scope needs a full node", name)
		laptop.Run("DELETE FROM allergies")
		laptop.Sync(server)
		south.Sync(server)
		assert.Contains(t, south.Run(listNotes), "secret twin", name)
	}
}

func TestDeletionOfCollisionWithinScopeWorks(t *testing.T) {
	server, laptop := newClinic(t)
	laptop.Run("INSERT INTO visits VALUES (11, 1, 1, 'first')")
	server.Run("INSERT INTO visits VALUES (11, 1, 1, 'second')")
	laptop.Sync(server)
	laptop.Run("DELETE FROM patients")
	laptop.Sync(server)
	assert.Empty(t, server.Run("SELECT id FROM visits WHERE patient = 1"))
}

func TestOrphanFollowsDeletedParentWithTwoInserts(t *testing.T) {
	for clinic, expected := range map[string][]string{"1": {"note of patient 3"}, "2": nil} {
		server, laptop := newClinic(t)
		other := scopetest.NewServer(t, "other")
		other.CatchUp(server.Node)
		other.Run("INSERT INTO patients VALUES (3, " + clinic + ", NULL, 'Ben')")
		server.Run("INSERT INTO patients VALUES (3, 1, NULL, 'Ben')")
		server.CatchUp(other.Node)
		other.Run("INSERT INTO visits VALUES (30, 3, 1, 'note of patient 3')")
		server.Run("DELETE FROM patients WHERE id = 3")
		laptop.Sync(server)
		server.CatchUp(other.Node)
		laptop.Sync(server)
		assert.ElementsMatch(t, expected, laptop.Run("SELECT note FROM visits WHERE id = 30"), "the other insert is of clinic %s", clinic)
	}
}

func TestConfirmedDeletionOfMovedRowHidesNoLaterInsertOfItsKey(t *testing.T) {
	server, laptop := newClinic(t)
	other := scopetest.NewServer(t, "other")
	server.Run("UPDATE patients SET id = 7 WHERE id = 2")
	other.CatchUp(server.Node)
	other.Run("DELETE FROM patients WHERE id = 7;\nINSERT INTO patients VALUES (7, 2, NULL, 'secret successor')")
	server.Run("UPDATE patients SET clinic = 1, name = 'Eve' WHERE id = 7")
	server.CatchUp(other.Node)
	laptop.Sync(server)
	laptop.Run("CALL mesh_resolve('" + laptop.Run("SELECT id FROM mesh_conflicts WHERE kind = 'delete' AND table_name = 'patients'")[0] + "', 'delete')")
	laptop.Sync(server)
	assert.Equal(t, []string{"secret successor"}, server.Run("SELECT name FROM patients WHERE id = 7"))
	assert.Empty(t, listConflicts(server))
}

// The shown reference of visit 11 is an orphan. That of the laptop's insert is to a deleted patient, whose key another has now.
func TestAuthorShowsNoInsertOfCollisionUnderAnotherPatient(t *testing.T) {
	server, laptop := newClinic(t)
	other := scopetest.NewServer(t, "other")
	other.CatchUp(server.Node)
	laptop.Run("INSERT INTO visits VALUES (11, 1, 1, 'of the first patient')")
	server.Run("DELETE FROM patients;\nINSERT INTO patients VALUES (1, 1, NULL, 'Eve')")
	other.Run("INSERT INTO visits VALUES (11, 2, 1, 'secret note')")
	server.CatchUp(other.Node)
	laptop.Sync(server)
	requireNoSecret(t, laptop)
	if len(laptop.Run("SELECT note FROM visits JOIN patients ON patient = patients.id")) > 0 {
		assert.Contains(t, listConflicts(laptop), "foreign_key|visits|[11]|NULL")
	}
}

func TestChildOfBothInsertsStaysWithheldAfterConcurrentSeparation(t *testing.T) {
	server, laptop := newClinic(t)
	south, other := scopetest.NewLaptop(server, "second", "south"), scopetest.NewServer(t, "other")
	south.Run("INSERT INTO visits VALUES (10, 2, 1, 'secret twin')")
	separated := south.Run(getLastCommit)[0]
	south.Sync(server)
	other.CatchUp(server.Node)
	other.Run("INSERT INTO results (visit, scan) VALUES (10, 'secret or not')")
	server.Run(fmt.Sprintf("CALL mesh_resolve('%s', 'separate', '%s', '[11]')", server.Run("SELECT id FROM mesh_conflicts")[0], separated))
	server.CatchUp(other.Node)
	laptop.Sync(server)
	requireNoSecret(t, laptop)
	server.Run("CALL mesh_resolve('" + server.Run("SELECT id FROM mesh_conflicts WHERE table_name = 'results'")[0] + "', 'keep')")
	laptop.Sync(server)
	assert.Equal(t, []string{"secret or not"}, laptop.Run("SELECT scan FROM results"))
}

// Each clinic gives its own patient 3 the same allergy, so the two are one row, which follows the first patient's key.
func TestCascadeOpensNoAllergyOfAnotherPatient(t *testing.T) {
	server, laptop := newClinic(t)
	server.Run("ALTER TABLE allergies ADD severity TEXT")
	laptop.Sync(server)
	south := scopetest.NewLaptop(server, "second", "south")
	laptop.Run("INSERT INTO patients VALUES (3, 1, NULL, 'Ben')")
	separated := laptop.Run(getLastCommit)[0]
	laptop.Run("INSERT INTO allergies VALUES (3, 'nuts', 'mild')")
	south.Run("INSERT INTO patients VALUES (3, 2, NULL, 'secret twin')")
	laptop.Sync(server)
	south.Sync(server)
	south.Run("INSERT INTO allergies VALUES (3, 'nuts', 'secret severity')")
	server.Run(fmt.Sprintf("CALL mesh_resolve('%s', 'separate', '%s', '[4]')", server.Run("SELECT id FROM mesh_conflicts WHERE table_name = 'patients'")[0], separated))
	south.Sync(server)
	server.Run("UPDATE patients SET id = 5 WHERE id = 4")
	require.Equal(t, []string{"5"}, server.Run("SELECT patient FROM allergies WHERE name = 'nuts'"))
	laptop.Sync(server)
	requireNoSecret(t, laptop)
}

func TestCascadeKeepsBothInsertsOfOnePatientsAllergyInScope(t *testing.T) {
	server, laptop := newClinic(t)
	server.Run("ALTER TABLE allergies ADD severity TEXT")
	laptop.Sync(server)
	laptop.Run("INSERT INTO allergies VALUES (1, 'nuts', 'mild')")
	server.Run("INSERT INTO allergies VALUES (1, 'nuts', 'severe')")
	laptop.Sync(server)
	server.Run("UPDATE patients SET id = 5 WHERE id = 1")
	laptop.Sync(server)
	assert.Equal(t, []string{"update|allergies|[5, \"nuts\"]|severity"}, listConflicts(laptop))
}

func TestCopyOfInsertedClinicDoesNotOutlastTransfer(t *testing.T) {
	server, laptop := newClinic(t)
	other, south := scopetest.NewServer(t, "other"), scopetest.NewLaptop(server, "second", "south")
	south.Run("INSERT INTO patients VALUES (3, 2, NULL, 'twin')")
	other.CatchUp(server.Node)
	other.Run("UPDATE drugs SET name = 'later';\nINSERT INTO patients VALUES (3, 1, NULL, 'Ben')")
	server.CatchUp(other.Node)
	south.Sync(server)
	server.Run("UPDATE patients SET clinic = 4 WHERE id = 3")
	other.Run("UPDATE patients SET clinic = 3 WHERE id = 3;\nINSERT INTO visits VALUES (30, 3, 1, 'secret note')")
	server.CatchUp(other.Node)
	laptop.Sync(server)
	requireNoSecret(t, laptop)
}

func TestCollisionMovesToAnotherParentOfItsScope(t *testing.T) {
	const listVisit = "SELECT patient, note FROM visits WHERE id = 11"
	for _, writerName := range []string{"server", "laptop"} {
		server, laptop := newClinic(t)
		south := scopetest.NewLaptop(server, "second", "south")
		laptop.Run("INSERT INTO visits VALUES (11, 1, 1, 'first')")
		separated := laptop.Run(getLastCommit)[0]
		server.Run("INSERT INTO patients VALUES (3, 1, NULL, 'Ben'), (4, 1, NULL, 'Cem');\nINSERT INTO visits VALUES (11, 1, 1, 'second')")
		laptop.Sync(server)
		_, err := server.TryRun("UPDATE visits SET patient = 2 WHERE id = 11")
		require.ErrorContains(t, err, "first resolve its conflicts")
		map[string]*scopetest.Node{"server": server, "laptop": laptop}[writerName].Run("UPDATE visits SET patient = 4 WHERE patient = 1;\nUPDATE visits SET patient = 3 WHERE patient = 4")
		laptop.Sync(server)
		assert.Equal(t, []string{"update|visits|[11]|note"}, listConflicts(laptop))

		server.Run("UPDATE patients SET clinic = 2 WHERE id IN (1, 4)")
		laptop.Sync(server)
		south.Sync(server)
		assert.Equal(t, server.Run(listVisit), laptop.Run(listVisit))
		assert.NotRegexp(t, "first|second", south.DescribeStoredRecords())

		server.Run(fmt.Sprintf("CALL mesh_resolve('%s', 'separate', '%s', '[12]')", server.Run("SELECT id FROM mesh_conflicts")[0], separated))
		laptop.Sync(server)
		assert.Equal(t, []string{"11|3|second", "12|3|first"}, laptop.Run("SELECT id, patient, note FROM visits WHERE id > 10"))
		assert.Empty(t, listConflicts(server))
	}
}
