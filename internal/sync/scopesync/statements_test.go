package scopesync_test

import (
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"meshdb/internal/history"
	"meshdb/internal/storage/store"
	"meshdb/internal/sync/scopesync/scopetest"
)

const getLastCommit = "SELECT id FROM mesh_commits ORDER BY time DESC, id DESC LIMIT 1"

func TestRefusalsNameFullNode(t *testing.T) {
	server, laptop := newClinic(t)
	laptop.Run("UPDATE visits SET note = 'edited'")
	covered := laptop.Run(getLastCommit)[0]
	server.Run("DELETE FROM visits WHERE id = 10")
	laptop.Sync(server)
	before := laptop.GetDigest()
	for _, statement := range []string{
		"SELECT * FROM audit", "SELECT COUNT(*) FROM audit", "SELECT MAX(id) FROM audit", "SELECT note FROM audit WHERE id = 1",
		"SELECT name FROM patients WHERE id NOT IN (SELECT id FROM audit)", "DELETE FROM audit", "TRUNCATE audit", "UPDATE audit SET note = ''",
		"INSERT INTO audit VALUES (7, '')", "INSERT INTO results (id) VALUES (7)", "UPDATE patients SET id = 5",
		"INSERT INTO visits VALUES (11, 2, 1, '')",
		"CREATE TABLE extra (id INT PRIMARY KEY)", "ALTER TABLE patients ADD COLUMN extra INT", "DROP TABLE results", "CREATE USER nurse IDENTIFIED BY 'long password'",
		"CALL mesh_branch('work')", "CALL mesh_set_scope('north', '[1, 2]')", "CALL mesh_pin_row('north', 'patients', 'id', '2')",
		"CALL mesh_revert('" + covered + "')", "CALL mesh_revert('" + server.Run(getLastCommit)[0] + "')",
		"CALL mesh_resolve('" + laptop.Run("SELECT id FROM mesh_conflicts")[0] + "', 'restore')",
	} {
		_, err := laptop.TryRun(statement)
		assert.ErrorContains(t, err, "laptop holds only the scope north; run it on a server, such as server", statement)
	}
	_, err := laptop.TryRun("INSERT INTO visits VALUES (11, 2, 1, '')")
	assert.ErrorContains(t, err, "errno 1452")
	assert.Equal(t, before, laptop.GetDigest())

	view := laptop.AcquireView()
	defer view.Release()
	for _, key := range []string{"1", "2"} {
		assert.ErrorIs(t, history.WriteRowHistory(t.Context(), io.Discard, view, history.RowSelector{Table: "patients", Key: key}, false), store.ErrNeedsFullNode)
	}
}

func TestStatementsThatWorkOnScopedNode(t *testing.T) {
	server, laptop := newClinic(t)
	server.Run("CREATE TRIGGER audited AFTER UPDATE ON visits FOR EACH ROW INSERT INTO audit (note) VALUES (NEW.note)")
	laptop.Sync(server)
	server.Run("UPDATE visits SET note = 'server' WHERE id = 10")
	laptop.Run(`UPDATE visits SET note = 'laptop';
INSERT INTO results (visit) VALUES (10), (10);
REPLACE INTO results SELECT id, visit, 'replaced' FROM results;
UPDATE allergies SET name = 'nuts';
INSERT INTO drugs VALUES (2, 'iron');
UPDATE drugs SET id = 3 WHERE id = 2;
SELECT * FROM information_schema.tables;
SHOW CREATE TABLE audit;
DELETE FROM patients`)
	laptop.Run("CALL mesh_revert('" + laptop.Run(getLastCommit)[0] + "')")
	assert.Equal(t, []string{"Ada", "laptop", "nuts"}, laptop.Run(listNotes))
	assert.Contains(t, laptop.Run("INSERT INTO patients VALUES (3, 2, NULL, 'Cem');\nSHOW WARNINGS")[0], "outside the scope north")

	laptop.Sync(server)
	assert.Equal(t, []string{"laptop", "secret audit", "server"}, server.Run("SELECT note FROM audit ORDER BY note"))
	assert.Equal(t, []string{"replaced", "replaced"}, server.Run("SELECT scan FROM results"))
	assert.Equal(t, []string{"update|visits|[10]|note"}, listConflicts(laptop))
	laptop.Run("CALL mesh_resolve_all('keep')")
	laptop.Sync(server)
	assert.Empty(t, listConflicts(server))
}

func TestProceduresDescribeRules(t *testing.T) {
	server, _ := newClinic(t)
	server.Run(`CREATE TABLE referrals (id BIGINT AUTO_INCREMENT PRIMARY KEY, patient INT, visit INT,
	CONSTRAINT to_patient FOREIGN KEY (patient) REFERENCES patients (id), CONSTRAINT to_visit FOREIGN KEY (visit) REFERENCES visits (id))`)
	before := server.GetDigest()
	rows := server.Run("CALL mesh_set_scope('both', '[1, \"2\"]', '--dry-run')")
	for index, prefix := range []string{
		"allergies|owned|allergies_ibfk_1|2|NULL", "audit|full_only|NULL|0|NULL", "drugs|shared_writable|NULL|1|NULL", "patients|root|NULL|2|its primary key is not generated",
		"referrals|full_only|NULL|0|the foreign keys to_", "results|owned|results_ibfk_1|0|NULL", "visits|owned|visit_patient|2|",
	} {
		assert.True(t, strings.HasPrefix(rows[index], "NULL|main|"+prefix), rows[index])
	}
	assert.Contains(t, server.Run("CALL mesh_set_scope_table('drugs', 'full_only', '--dry-run')")[6], "until table drugs is shared")
	for statement, expected := range map[string]string{
		"mesh_set_scope_root('nothing', 'id')":            "nothing",
		"mesh_set_scope_root('patients', 'nothing')":      "nothing",
		"mesh_set_scope_table('visits', 'nothing')":       "has no foreign key",
		"mesh_set_scope_table('visits', 'visits_ibfk_1')": "does not lead to the root",
		"mesh_set_scope_table('patients', 'shared')":      "is the root",
		"mesh_set_scope('a b', '[1]')":                    "invalid scope name",
		"mesh_set_scope('east', '1')":                     "JSON array",
		"mesh_set_scope('east', '[null]')":                "does not fit column clinic",
		`mesh_set_scope('east', '["x"]')`:                 "does not fit column clinic",
		"mesh_assign_scope('laptop', 'east')":             "unknown scope",
		"mesh_set_scope_accounts('north', 'nurse')":       "JSON array",
		"mesh_pin_row('north', 'visits', 'id', '20')":     "the root table",
		"mesh_pin_row('north', 'patients', 'name', '')":   "nor UNIQUE",
		"mesh_pin_row('north', 'patients', 'id', '9')":    "no such row",
	} {
		_, err := server.TryRun("CALL " + statement)
		assert.ErrorContains(t, err, expected, statement)
	}
	assert.Equal(t, before, server.GetDigest())
	assert.Contains(t, server.Run("CALL mesh_set_scope_table('referrals', 'to_visit')")[4], "referrals|owned|to_visit")
	server.Run("CALL mesh_pin_row('north', 'patients', 'id', 2)")
}

func TestResolutionNoticesVersionFromLaterDownload(t *testing.T) {
	server, laptop := newClinic(t)
	server.Run("UPDATE visits SET note = 'first'")
	laptop.Run("UPDATE visits SET note = 'laptop'")
	laptop.Sync(server)
	resolve := "CALL mesh_resolve('" + laptop.Run("SELECT id, detail FROM mesh_conflicts")[0][:24] + "', 'delete')"
	server.Run("UPDATE visits SET note = 'second'")
	laptop.Sync(server)
	_, err := laptop.TryRun(resolve)
	require.ErrorContains(t, err, "of node server arrived later")

	laptop.Run("SELECT id, detail FROM mesh_conflicts")
	server.Run("UPDATE patients SET name = 'unrelated'")
	laptop.Sync(server)
	laptop.Run(resolve)
}

func TestTemporaryTablesWorkOnScopedNode(t *testing.T) {
	_, laptop := newClinic(t)
	assert.Equal(t, []string{"7|Ada"}, laptop.Run(`CREATE TEMPORARY TABLE picked (id INT AUTO_INCREMENT PRIMARY KEY, name TEXT);
INSERT INTO picked SELECT id, name FROM patients;
UPDATE picked SET id = 7;
SELECT * FROM picked`))
}

func TestCommitFailsIfDownloadRemovedItsParent(t *testing.T) {
	for change, isRemoved := range map[string]bool{
		"DELETE FROM patients WHERE id = 1": true, "UPDATE patients SET clinic = 2": true, "UPDATE patients SET name = 'Ann' WHERE id = 1": false,
	} {
		server, laptop := newClinic(t)
		laptop.Run("BEGIN;\nINSERT INTO visits VALUES (11, 1, 1, 'new')")
		server.Run(change)
		laptop.Download(server)
		if _, err := laptop.TryRun("COMMIT"); isRemoved {
			assert.ErrorContains(t, err, "errno 1213", change)
		} else {
			assert.NoError(t, err, change)
		}
	}
}

func TestSumCountsEachChangeOnce(t *testing.T) {
	server, laptop := newClinic(t)
	server.Run("ALTER TABLE patients ADD COLUMN balance INT NOT NULL DEFAULT 100;\nCALL mesh_set_policy('patients', 'balance', 'sum')")
	second := scopetest.NewLaptop(server, "second", "north")
	laptop.Sync(server)
	for range 3 {
		server.Run("UPDATE patients SET balance = balance + 1")
		laptop.Run("UPDATE patients SET balance = balance + 10")
		second.Run("UPDATE patients SET balance = balance + 1000")
		second.Sync(server)
		laptop.Download(server)
		require.NoError(t, server.Confirm(server.GetCoverage()))
		server.CollectAll()
	}
	assert.Equal(t, []string{"3133"}, laptop.Run("SELECT balance FROM patients"))
	laptop.Sync(server)
	assert.Equal(t, []string{"3133"}, scopetest.NewLaptop(server, "third", "north").Run("SELECT balance FROM patients"))
	assert.Empty(t, listConflicts(server))
}

func TestGeneratedKeysSkipExplicitKeysOfOutsideRows(t *testing.T) {
	for _, outside := range []string{
		"INSERT INTO notes SELECT MAX(id) + 1, 2 FROM notes",
		"INSERT INTO notes SELECT MAX(id) + 1, 2 FROM notes;\nDELETE FROM notes WHERE patient = 2",
		"INSERT INTO notes VALUES (1, 2);\nSET @next = (SELECT MAX(id) + 1 FROM notes);\nUPDATE notes SET id = @next WHERE id = 1",
	} {
		server, laptop := newClinic(t)
		server.Run("CREATE TABLE notes (id INT AUTO_INCREMENT PRIMARY KEY, patient INT, FOREIGN KEY (patient) REFERENCES patients (id))")
		laptop.Sync(server)
		laptop.Run("INSERT INTO notes (patient) VALUES (1)")
		assert.Empty(t, laptop.Sync(server).Base.TakenKeys)
		server.Run(outside)
		laptop.Sync(server)
		laptop.Run("INSERT INTO notes (patient) VALUES (1)")
		laptop.Sync(server)
		assert.Empty(t, listConflicts(server), outside)
		assert.Equal(t, []string{"2"}, server.Run("SELECT COUNT(*) FROM notes WHERE patient = 1"), outside)
	}
}
