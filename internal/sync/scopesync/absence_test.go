package scopesync_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"meshdb/internal/history/scopeadmin"
	"meshdb/internal/model/scope"
	"meshdb/internal/sync/scopesync/scopetest"
)

// The relative of each referral is a patient of the other scope.
const referralSchema = `CREATE TABLE referrals (id INT PRIMARY KEY, patient INT, relative INT, chart VARCHAR(40), CONSTRAINT by_patient FOREIGN KEY (patient) REFERENCES patients (id),
	FOREIGN KEY (relative) REFERENCES patients (id), FOREIGN KEY (chart) REFERENCES patients (chart));
CALL mesh_set_scope_table('referrals', 'by_patient');
INSERT INTO referrals VALUES (1, 1, 2, NULL), (2, 2, 1, NULL)`

func TestIgnoreDoesNotDiscardReferenceToOutsideRow(t *testing.T) {
	server, laptop := newClinic(t)
	server.Run(referralSchema + `;
CREATE TRIGGER refer AFTER INSERT ON allergies FOR EACH ROW BEGIN DECLARE CONTINUE HANDLER FOR 1452 BEGIN END; INSERT INTO referrals VALUES (5, 1, 2, NULL); END;
CREATE PROCEDURE refer() BEGIN DECLARE CONTINUE HANDLER FOR 1452 BEGIN END; INSERT INTO referrals VALUES (5, 1, 2, NULL); END`)
	laptop.Sync(server)
	before := laptop.GetDigest()
	for _, statement := range []string{
		"INSERT IGNORE INTO referrals VALUES (3, 1, NULL, NULL), (4, 1, 2, NULL)", "INSERT IGNORE INTO referrals SELECT 3, 1, NULL, 'S2'",
		"UPDATE IGNORE referrals SET chart = 'S2'", "INSERT IGNORE INTO referrals (id, patient) VALUES (1, 1) ON DUPLICATE KEY UPDATE chart = 'S2'",
		"INSERT INTO allergies VALUES (1, 'nuts')", "CALL refer()",
	} {
		_, err := laptop.TryRun(statement)
		assert.ErrorContains(t, err, "errno 1290", statement)
	}
	assert.Equal(t, before, laptop.GetDigest())
	laptop.Run("INSERT IGNORE INTO visits VALUES (11, 1, 9, 'no such drug'), (12, 1, 1, 'stored')")
	assert.Equal(t, []string{"cough", "stored"}, laptop.Run("SELECT note FROM visits ORDER BY id"))
}

func TestInterleavedKeyIsRefusedUnlessTableIsWhole(t *testing.T) {
	server, laptop := newClinic(t)
	server.Run("CALL mesh_set_scope_table('audit', 'shared')")
	laptop.Sync(server)
	laptop.Run("SET auto_increment_increment = 10;\nINSERT INTO audit (note) VALUES ('')")
	_, err := laptop.TryRun("INSERT INTO results (visit) VALUES (10)")
	assert.ErrorContains(t, err, "interleaved value for the AUTO_INCREMENT column results.id needs a full node")
}

func TestUniqueConflictWithOutsideRowNeedsFullNode(t *testing.T) {
	server, laptop := newClinic(t)
	south := scopetest.NewLaptop(server, "second", "south")
	laptop.Run("UPDATE patients SET chart = 'X';\nINSERT INTO patients VALUES (3, 1, 'Y', 'Cem')")
	south.Run("UPDATE patients SET chart = 'X'")
	server.Run("INSERT INTO patients VALUES (4, 1, 'Y', 'Dan')")
	south.Sync(server)
	laptop.Sync(server)
	resolve := func(key string) error {
		_, err := laptop.TryRun("CALL mesh_resolve('" + laptop.Run("SELECT id FROM mesh_conflicts WHERE row_key->>'$[0]' = '" + key + "'")[0] + "', 'delete')")
		return err
	}
	require.ErrorContains(t, resolve("1"), "errno 1290")
	require.NoError(t, resolve("3"), "the scope has both duplicates")
	laptop.Sync(server)
	assert.Equal(t, []string{"1", "2", "4"}, server.Run("SELECT id FROM patients ORDER BY id"))
}

func TestInsertOfReferencedOutsideKeyIsRefused(t *testing.T) {
	server, laptop := newClinic(t)
	server.Run(referralSchema + ";\nSET foreign_key_checks = 0;\nINSERT INTO referrals VALUES (3, 1, 3, NULL)")
	laptop.Sync(server)
	_, err := laptop.TryRun("INSERT INTO patients VALUES (2, 1, NULL, 'Ben')")
	require.ErrorContains(t, err, "a row outside the scope has taken")

	// These rows are orphans, which may get their parents.
	laptop.Run("SET foreign_key_checks = 0;\nINSERT INTO referrals VALUES (4, 1, 4, NULL);\nINSERT INTO patients VALUES (3, 1, NULL, 'Cem'), (4, 1, NULL, 'Dan')")
	laptop.Sync(server)
	assert.Empty(t, listConflicts(server))
}

func TestSharedTableAcceptsOnlyInsertsUnlessWritable(t *testing.T) {
	server, laptop := newClinic(t)
	server.Run(`CREATE TABLE beds (id INT PRIMARY KEY, patient INT, FOREIGN KEY (patient) REFERENCES patients (id) ON DELETE SET NULL);
INSERT INTO beds VALUES (1, 1);
CALL mesh_set_scope_table('beds', 'shared')`)
	laptop.Sync(server)
	laptop.Run("INSERT INTO beds VALUES (2, NULL), (3, NULL);\nINSERT IGNORE INTO beds VALUES (1, NULL), (4, NULL)")
	changes := []string{
		"UPDATE IGNORE beds SET patient = 1 WHERE id = 2", "INSERT INTO beds VALUES (3, NULL) ON DUPLICATE KEY UPDATE patient = 1", "REPLACE INTO beds VALUES (4, 1)",
		"DELETE FROM beds WHERE id = 2", "DELETE FROM patients",
	}
	for _, statement := range changes {
		_, err := laptop.TryRun(statement)
		assert.ErrorContains(t, err, "errno 1290", statement)
	}
	assert.Contains(t, strings.Join(server.Run("CALL mesh_set_scope_table('beds', 'shared_writable')"), "\n"), "beds|shared_writable")
	laptop.Sync(server)
	laptop.Run(strings.Join(changes, ";\n"))
	laptop.Sync(server)
	assert.Equal(t, []string{"1", "3", "4"}, server.Run("SELECT id FROM beds WHERE patient IS NULL ORDER BY id"))
}

func TestChildOfOutsideOwnerIsRefusedWithoutForeignKeyChecks(t *testing.T) {
	for setup, setting := range map[string]string{"SELECT 1": "0", "ALTER TABLE visits DROP FOREIGN KEY visit_patient": "1"} {
		server, laptop := newClinic(t)
		server.Run(setup)
		laptop.Sync(server)
		laptop.Run("SET foreign_key_checks = " + setting + ";\n" + insertVisit)
		for _, statement := range []string{"INSERT INTO visits VALUES (12, 2, 1, '')", "UPDATE visits SET patient = 2"} {
			_, err := laptop.TryRun(statement)
			assert.ErrorContains(t, err, "whose owner in table patients is outside the scope", statement)
		}
	}
}

func TestSharedTablesThatScopedMembersHaveChangedAreListed(t *testing.T) {
	for statement, isListed := range map[string]bool{"INSERT INTO drugs VALUES (3, 'zinc')": false, "UPDATE drugs SET name = 'new'": true, "DELETE FROM drugs WHERE id = 2": true} {
		server, laptop := newClinic(t)
		server.Run("INSERT INTO drugs VALUES (2, 'iron')")
		_, err := server.CommitScopeChange(t.Context(), scope.Change{Assignment: &scope.Assignment{Member: "laptop", Scope: "north"}}, "", "")
		require.NoError(t, err)
		laptop.Sync(server)
		laptop.Run(statement)
		laptop.Sync(server)
		server.Run("UPDATE drugs SET name = 'replaced';\nCALL mesh_set_scope_table('drugs', 'shared')")
		expected := []scopeadmin.UpdatedTable{}
		if isListed {
			expected = append(expected, scopeadmin.UpdatedTable{Database: "main", Table: "drugs", Members: []string{"laptop"}})
		}
		listed, err := scopeadmin.ListUpdatedSharedTables(t.Context(), server.Store, server)
		require.NoError(t, err)
		assert.Equal(t, expected, listed, statement)
	}
}
