package scopesync_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"meshdb/internal/sync/scopesync/scopetest"
)

const clinicSchema = `CREATE DATABASE main;
CREATE TABLE drugs (id INT PRIMARY KEY, name VARCHAR(40));
CREATE TABLE patients (id INT PRIMARY KEY, clinic INT, chart VARCHAR(40), name VARCHAR(40), UNIQUE KEY by_chart (chart));
CREATE TABLE visits (id INT PRIMARY KEY, patient INT, drug INT, note VARCHAR(40), FOREIGN KEY (drug) REFERENCES drugs (id),
	CONSTRAINT visit_patient FOREIGN KEY (patient) REFERENCES patients (id) ON DELETE CASCADE ON UPDATE CASCADE);
CREATE TABLE allergies (patient INT, name VARCHAR(40), PRIMARY KEY (patient, name), FOREIGN KEY (patient) REFERENCES patients (id) ON DELETE CASCADE ON UPDATE CASCADE);
CREATE TABLE results (id BIGINT AUTO_INCREMENT PRIMARY KEY, visit INT, scan MEDIUMTEXT, FOREIGN KEY (visit) REFERENCES visits (id) ON DELETE CASCADE);
CREATE TABLE audit (id BIGINT AUTO_INCREMENT PRIMARY KEY, note VARCHAR(40));
CALL mesh_set_scope_root('patients', 'clinic');
CALL mesh_set_scope_table('drugs', 'shared_writable');
CALL mesh_set_scope('north', '[1]');
CALL mesh_set_scope('south', '[2]');
INSERT INTO drugs VALUES (1, 'aspirin');
INSERT INTO patients VALUES (1, 1, 'N1', 'Ada'), (2, 2, 'S2', 'secret name');
INSERT INTO visits VALUES (10, 1, 1, 'cough'), (20, 2, 1, 'secret visit');
INSERT INTO allergies VALUES (1, 'latex'), (2, 'secret allergy');
INSERT INTO audit (note) VALUES ('secret audit')`

// newClinic returns a server, and a laptop of the scope north. Every value that contains "secret" is outside that.
func newClinic(t testing.TB) (server, laptop *scopetest.Node) {
	server = scopetest.NewServer(t, "server")
	server.Run(clinicSchema)
	return server, scopetest.NewLaptop(server, "laptop", "north")
}

func requireNoSecret(t *testing.T, laptop *scopetest.Node) {
	t.Helper()
	records := strings.Join(laptop.DescribeStoredRecords(), "\n")
	require.NotContains(t, records, "secret")
	require.NotContains(t, records, fmt.Sprintf("%x", "secret"))
}

func listConflicts(node *scopetest.Node) []string {
	return node.Run("SELECT kind, table_name, row_key, column_name FROM mesh_conflicts WHERE detail IS NOT NULL ORDER BY 1, 2, 3, 4")
}

const listNotes = "SELECT name FROM patients UNION ALL SELECT note FROM visits UNION ALL SELECT name FROM allergies"

func TestTransferMovesPatientWithDescendants(t *testing.T) {
	server, laptop := newClinic(t)
	assert.Equal(t, []string{"Ada", "cough", "latex"}, laptop.Run(listNotes))
	assert.Equal(t, []string{"aspirin"}, laptop.Run("SELECT name FROM drugs"))
	requireNoSecret(t, laptop)

	server.Run("INSERT INTO results (visit, scan) VALUES (10, REPEAT('a', 40000)), (20, REPEAT('b', 50000))")
	laptop.Sync(server)
	laptop.Run("UPDATE visits SET note = 'late edit' WHERE id = 10")
	server.Run("UPDATE patients SET clinic = 3 - clinic")
	result := laptop.Sync(server)
	assert.Equal(t, []any{false, 4, 4}, []any{result.IsWhole, result.RecordCount, result.EvictedKeyCount})
	assert.Equal(t, []string{"secret name", "secret visit", "secret allergy"}, laptop.Run(listNotes))
	assert.Equal(t, []string{"50000"}, laptop.Run("SELECT LENGTH(scan) FROM results"))
	assert.Equal(t, []string{"late edit"}, server.Run("SELECT note FROM visits WHERE id = 10"))
}

func TestConcurrentTransfersShowConflictInBothScopes(t *testing.T) {
	server, laptop := newClinic(t)
	server.Run("CALL mesh_set_scope('east', '[3]')")
	south, east := scopetest.NewLaptop(server, "second", "south"), scopetest.NewLaptop(server, "third", "east")
	laptop.Run("UPDATE patients SET clinic = 2 WHERE id = 1")
	server.Run("UPDATE patients SET clinic = 3 WHERE id = 1")
	laptop.Sync(server)
	assert.Empty(t, laptop.Run(listNotes))
	for _, receiver := range []*scopetest.Node{south, east} {
		receiver.Sync(server)
		assert.Equal(t, server.Run("SELECT * FROM mesh_conflicts"), receiver.Run("SELECT * FROM mesh_conflicts"))
		assert.Contains(t, receiver.Run(listNotes), "cough")
	}
}

func TestCollidingInsertBringsOnlyConflict(t *testing.T) {
	server, laptop := newClinic(t)
	south := scopetest.NewLaptop(server, "second", "south")
	server.Run("INSERT INTO allergies VALUES (2, 'secret marker');\nDELETE FROM allergies WHERE name = 'secret marker'")
	laptop.Run("INSERT INTO patients VALUES (2, 1, 'N2', 'Ben');\nINSERT INTO visits VALUES (21, 2, 1, 'fever');\nINSERT INTO allergies VALUES (2, 'nuts')")
	laptop.Sync(server)
	server.Run("UPDATE patients SET name = 'secret edit' WHERE id = 2;\nINSERT INTO visits VALUES (22, 2, 1, 'secret late visit')")
	south.Run("UPDATE patients SET chart = 'secret chart' WHERE id = 2")
	south.Sync(server)
	laptop.Sync(server)
	requireNoSecret(t, laptop)
	assert.Equal(t, []string{"Ada", "Ben", "cough", "fever", "latex", "nuts"}, laptop.Run(listNotes))
	assert.Equal(t, []string{"secret name", "secret visit", "secret allergy"}, south.Run(listNotes))
	assert.Contains(t, listConflicts(laptop), "update|patients|[2]|name")
	assert.Equal(t, []string{"concurrent_inserts"}, laptop.Run("SELECT DISTINCT detail->>'$.cause' FROM mesh_conflicts"))

	id := laptop.Run("SELECT id FROM mesh_conflicts WHERE column_name = 'clinic'")[0]
	_, err := laptop.TryRun("CALL mesh_resolve('" + id + "', 'keep')")
	require.ErrorContains(t, err, "run it on a server, such as server")
	version := laptop.Run("SELECT detail->>'$.versions[0].id' FROM mesh_conflicts WHERE id = '" + id + "'")[0]
	server.Run("SELECT * FROM mesh_conflicts")
	server.Run(fmt.Sprintf("CALL mesh_resolve('%s', 'separate', '%s', '[3]')", id, version))
	laptop.Sync(server)
	requireNoSecret(t, laptop)
	assert.Equal(t, []string{"3|Ben|fever"}, laptop.Run("SELECT p.id, name, note FROM patients p JOIN visits ON patient = p.id WHERE p.id > 1"))
}

func TestCollisionsWithOtherKeysDiscloseNothing(t *testing.T) {
	const key = "'0c2f4e0a-7d1b-4f7e-9a55-3b8c1d2e4f60'"
	for name, scripts := range map[string][2]string{
		"child":            {"SELECT 1", "INSERT INTO visits VALUES (20, 1, 1, 'own')"},
		"UUID":             {"INSERT INTO letters VALUES (" + key + ", 2, 'secret')", "INSERT INTO letters VALUES (" + key + ", 1, 'own')"},
		"deleted insert":   {"SELECT 1", "INSERT INTO patients VALUES (2, 1, NULL, 'own');\nDELETE FROM patients WHERE id = 2"},
		"outside marker":   {"DELETE FROM patients WHERE id = 2", "INSERT INTO patients VALUES (2, 1, NULL, 'own')"},
		"unique value":     {"SELECT 1", "INSERT INTO patients VALUES (3, 1, 'S2', 'own')"},
		"hidden duplicate": {"UPDATE patients SET id = 3 WHERE id = 2", "INSERT INTO patients VALUES (3, 1, NULL, 'own')"},
	} {
		t.Run(name, func(t *testing.T) {
			server, laptop := newClinic(t)
			server.Run("CREATE TABLE letters (id CHAR(36) PRIMARY KEY, patient INT, text TEXT, FOREIGN KEY (patient) REFERENCES patients (id))")
			laptop.Sync(server)
			laptop.Run(scripts[1])
			time.Sleep(2 * time.Millisecond) // gives the server's write the higher clock
			server.Run(scripts[0])
			laptop.Sync(server)
			requireNoSecret(t, laptop)
			assert.NotEmpty(t, listConflicts(laptop))
			assert.Subset(t, listConflicts(server), listConflicts(laptop))
		})
	}
}

func TestHiddenRowsAndOrphansStayWithTheirAuthors(t *testing.T) {
	server, laptop := newClinic(t)
	laptop.Run("UPDATE patients SET name = 'Eve' WHERE id = 1;\nINSERT INTO visits VALUES (11, 1, 1, 'orphan')")
	server.Run("DELETE FROM patients WHERE id = 1;\nINSERT INTO patients VALUES (1, 2, NULL, 'secret successor')")
	laptop.Sync(server)
	requireNoSecret(t, laptop)
	assert.Equal(t, []string{"delete|patients|[1]|NULL", "foreign_key|visits|[11]|NULL"}, listConflicts(laptop))
	assert.Equal(t, []string{"orphan"}, laptop.Run(listNotes))
	assert.NotContains(t, scopetest.NewLaptop(server, "second", "south").Run(listNotes), "orphan", "a reused key brings no children")

	server.Run("CALL mesh_assign_scope('laptop', 'south')")
	laptop.Sync(server)
	assert.Empty(t, listConflicts(laptop), "the rows belong to the scope that wrote them, not to the member")
	assert.Len(t, listConflicts(scopetest.NewLaptop(server, "third", "north")), 2)
}

func TestLocalEditClosesUniqueConflictOfMembers(t *testing.T) {
	server, laptop := newClinic(t)
	laptop.Run("INSERT INTO patients VALUES (3, 1, 'X', 'Cem'), (5, 1, 'S2', 'Eli')")
	server.Run("INSERT INTO patients VALUES (4, 1, 'X', 'Dan')")
	laptop.Sync(server)
	assert.Len(t, listConflicts(laptop), 3)
	laptop.Run("UPDATE patients SET chart = 'Y' WHERE id = 3")
	assert.Equal(t, []string{"unique|patients|[5]|NULL"}, listConflicts(laptop))
	server.Run("UPDATE patients SET chart = 'Z' WHERE id = 2")
	laptop.Sync(server)
	assert.Empty(t, listConflicts(laptop))
}

func TestInsertSeesMarkersOfOwnedKeys(t *testing.T) {
	server, laptop := newClinic(t)
	server.Run("DELETE FROM allergies WHERE patient = 1")
	laptop.Run("DELETE FROM visits WHERE id = 10")
	laptop.Sync(server)
	second := scopetest.NewLaptop(server, "second", "north")
	second.Run("INSERT INTO allergies VALUES (1, 'latex');\nINSERT INTO visits VALUES (10, 1, 1, 'again')")
	second.Sync(server)
	assert.Empty(t, listConflicts(server))
	assert.Equal(t, []string{"Ada", "again", "latex"}, second.Run(listNotes))
}

func TestMigrationsEvictNothing(t *testing.T) {
	server, laptop := newClinic(t)
	for _, migration := range []string{
		"ALTER TABLE visits ADD COLUMN companion INT, ADD FOREIGN KEY (companion) REFERENCES patients (id)",
		"ALTER TABLE visits DROP FOREIGN KEY visit_patient",
		"ALTER TABLE visits ADD CONSTRAINT again FOREIGN KEY (patient) REFERENCES patients (id)",
		"ALTER TABLE patients RENAME COLUMN clinic TO site, MODIFY site BIGINT",
		"SET foreign_key_checks = 0;\nDROP TABLE drugs;\nCREATE TABLE drugs (id INT PRIMARY KEY, name TEXT);\nINSERT INTO drugs VALUES (1, 'aspirin')",
	} {
		server.Run(migration)
		assert.False(t, laptop.Sync(server).IsWhole)
		assert.Equal(t, []string{"Ada", "cough", "latex", "aspirin"}, laptop.Run(listNotes+" UNION ALL SELECT name FROM drugs"), migration)
	}
}

func TestPinAddsPatientWithDescendants(t *testing.T) {
	server, laptop := newClinic(t)
	server.Run("CALL mesh_pin_row('north', 'patients', 'chart', 'S2', '--dry-run')")
	laptop.Sync(server)
	requireNoSecret(t, laptop)
	server.Run("CALL mesh_pin_row('north', 'patients', 'chart', 'S2');\nUPDATE patients SET id = 7 WHERE id = 2")
	laptop.Sync(server)
	assert.Contains(t, laptop.Run(listNotes), "secret allergy")

	const release = "CALL mesh_unpin_row('north', 'patients', 'id', '7')"
	server.Run(release)
	laptop.Sync(server)
	requireNoSecret(t, laptop)
	_, err := server.TryRun(release)
	require.ErrorContains(t, err, "scope north has no pin of that row")
}
