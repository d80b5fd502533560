package scopesync_test

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"meshdb/internal/sync/scopesync/scopetest"
)

func TestUpdateOfCollidedScopeColumnDisclosesNothing(t *testing.T) {
	server, laptop := newClinic(t)
	south := scopetest.NewLaptop(server, "second", "south")
	south.Run("INSERT INTO patients VALUES (1, 2, NULL, 'secret twin');\nINSERT INTO visits VALUES (11, 1, 1, 'secret note')")
	south.Sync(server)
	server.Run("UPDATE patients SET clinic = 1 WHERE id = 1")
	laptop.Sync(server)
	requireNoSecret(t, laptop)
	assert.Equal(t, []string{"Ada", "cough", "latex"}, laptop.Run(listNotes))
}

func TestCollisionIsTransferredOnlyAfterItsResolution(t *testing.T) {
	for action, expected := range map[string][]string{"'keep'": {"Cem", "fever"}, "'separate', 'COMMIT', '[4]'": {"Cem"}} {
		server, laptop := newClinic(t)
		laptop.Run("INSERT INTO patients VALUES (3, 1, NULL, 'Ben');\nINSERT INTO visits VALUES (30, 3, 1, 'fever')")
		inserted := laptop.Run("SELECT id FROM mesh_commits ORDER BY time DESC, id DESC LIMIT 1 OFFSET 1")[0]
		server.Run("UPDATE drugs SET name = 'later'")
		laptop.Download(server)
		server.Run("INSERT INTO patients VALUES (3, 1, NULL, 'Cem')")
		laptop.Sync(server)
		for _, node := range []*scopetest.Node{server, laptop} {
			_, err := node.TryRun("UPDATE patients SET clinic = 2 WHERE id = 3")
			require.ErrorContains(t, err, "first resolve its conflicts")
		}
		_, err := server.TryRun("CALL mesh_pin_row('south', 'patients', 'id', '3')")
		require.ErrorContains(t, err, "resolve its conflicts first")
		id := server.Run("SELECT id FROM mesh_conflicts WHERE column_name = 'name'")[0]
		server.Run("CALL mesh_resolve('" + id + "', " + strings.Replace(action, "COMMIT", inserted, 1) + ");\nUPDATE patients SET clinic = 2 WHERE id = 3")
		notes := scopetest.NewLaptop(server, "second", "south").Run(listNotes)
		assert.Equal(t, expected, slices.DeleteFunc(notes, func(note string) bool { return strings.HasPrefix(note, "secret") }), action)
	}
}

// A node without the scopes' definitions, or of format 4, does not refuse the transfer.
func TestTransferOfCollisionOpensNeitherPatient(t *testing.T) {
	server, other := scopetest.NewServer(t, "server"), scopetest.NewServer(t, "other")
	server.Run(clinicSchema[:strings.Index(clinicSchema, ";\nCALL")])
	other.CatchUp(server.Node)
	other.Run("INSERT INTO patients VALUES (3, 2, NULL, 'secret twin');\nINSERT INTO visits VALUES (30, 3, NULL, 'secret note')")
	server.Run("INSERT INTO patients VALUES (3, 2, NULL, 'Cem')")
	server.CatchUp(other.Node)
	server.Run("UPDATE patients SET clinic = 1;\nCALL mesh_set_scope_root('patients', 'clinic');\nCALL mesh_set_scope('north', '[1]')")
	requireNoSecret(t, scopetest.NewLaptop(server, "laptop", "north"))
}

func TestChildOfCollisionDoesNotReturnToItsAuthor(t *testing.T) {
	server, laptop := newClinic(t)
	laptop.Run("INSERT INTO visits VALUES (11, 1, 1, NULL)")
	laptop.Sync(server)
	server.Run("UPDATE patients SET clinic = 3 WHERE id = 1;\nUPDATE visits SET note = 'secret note'")
	south := scopetest.NewLaptop(server, "second", "south")
	south.Run("INSERT INTO patients VALUES (1, 2, NULL, 'secret twin')")
	south.Sync(server)
	laptop.Sync(server)
	assert.Empty(t, laptop.Run(listNotes))
}

func TestReusedKeyBringsOnlyMarkersOfNewParent(t *testing.T) {
	server, laptop := newClinic(t)
	server.Run(`CREATE TABLE diagnoses (patient INT, code VARBINARY(40), PRIMARY KEY (patient, code), FOREIGN KEY (patient) REFERENCES patients (id) ON DELETE CASCADE);
INSERT INTO diagnoses VALUES (2, 'secret');
DELETE FROM patients WHERE id = 2;
INSERT INTO patients VALUES (2, 1, NULL, 'Eve');
INSERT INTO diagnoses VALUES (2, 'own');
DELETE FROM diagnoses`)
	laptop.Sync(server)
	requireNoSecret(t, laptop)
	laptop.Run("INSERT INTO diagnoses VALUES (2, 'own')")
	laptop.Sync(server)
	assert.Empty(t, listConflicts(server))
}

func TestCollisionEvictsNeitherPatient(t *testing.T) {
	for name, scripts := range map[string][2]string{
		"latest":  {"CALL mesh_set_policy('patients', 'clinic', 'latest')", "INSERT INTO patients VALUES (1, 2, NULL, 'secret twin')"},
		"max":     {"CALL mesh_set_policy('patients', 'clinic', 'max')", "INSERT INTO patients VALUES (1, 2, NULL, 'secret twin')"},
		"default": {"ALTER TABLE patients ADD site INT DEFAULT 1;\nUPDATE patients SET site = 2 WHERE id = 2;\nCALL mesh_set_scope_root('patients', 'site')", "INSERT INTO patients VALUES (1, 2, NULL, 'secret twin', 2)"},
	} {
		t.Run(name, func(t *testing.T) {
			server, laptop := newClinic(t)
			server.Run(scripts[0])
			laptop.Sync(server)
			south := scopetest.NewLaptop(server, "second", "south")
			south.Run(scripts[1])
			south.Sync(server)
			assert.NotContains(t, south.Run(listNotes), "cough")
			laptop.Sync(server)
			server.Run("CALL mesh_set_scope('unindexed', '[1]')")
			for _, receiver := range []*scopetest.Node{laptop, scopetest.NewLaptop(server, "third", "unindexed")} {
				requireNoSecret(t, receiver)
				assert.Equal(t, []string{"Ada", "cough", "latex"}, receiver.Run(listNotes))
				assert.Contains(t, listConflicts(receiver), "update|patients|[1]|name")
			}
		})
	}
}

func TestKeyUpdateWithholdsNoInsertOfSameScope(t *testing.T) {
	for _, statement := range []string{"SELECT 1", "DELETE FROM patients WHERE id = 3"} {
		server, laptop := newClinic(t)
		server.Run("ALTER TABLE allergies ADD severity TEXT;\nINSERT INTO patients VALUES (3, 1, NULL, 'Ada')")
		laptop.Sync(server)
		server.Run("INSERT INTO allergies VALUES (3, 'nuts', 'mild');\nUPDATE allergies SET patient = 1 WHERE patient = 3;\n" + statement)
		laptop.Run("INSERT INTO allergies VALUES (3, 'nuts', 'severe')")
		laptop.Sync(server)
		const query = "SELECT severity FROM allergies WHERE name = 'nuts' UNION ALL SELECT JSON_LENGTH(detail, '$.versions') FROM mesh_conflicts WHERE column_name = 'severity'"
		assert.Equal(t, server.Run(query), laptop.Run(query), statement)
	}
}

func TestSecondInsertOfEvictedKeyIsAnotherEntity(t *testing.T) {
	server, laptop := newClinic(t)
	laptop.Run("INSERT INTO patients VALUES (7, 1, NULL, 'Eve')")
	laptop.Sync(server)
	server.Run("UPDATE patients SET clinic = 2 WHERE id = 7;\nINSERT INTO visits VALUES (70, 7, 1, 'secret note')")
	laptop.Sync(server)
	laptop.Run("INSERT INTO patients VALUES (7, 1, NULL, 'Fay')")
	laptop.Sync(server)
	requireNoSecret(t, laptop)
	assert.Contains(t, listConflicts(server), "foreign_key|visits|[70]|NULL")
}

func TestInsertOfKnownOutsideKeyIsRefused(t *testing.T) {
	server, laptop := newClinic(t)
	laptop.Run("DELETE FROM patients WHERE id = 1")
	laptop.Sync(server)
	server.Run("INSERT INTO patients VALUES (1, 2, NULL, 'secret successor')")
	laptop.Sync(server)
	_, err := laptop.TryRun("INSERT INTO patients VALUES (1, 1, NULL, 'Fay')")
	require.ErrorContains(t, err, "a row outside the scope has taken")
}

func TestUpsertOfFullOnlyTableIsRefused(t *testing.T) {
	server, laptop := newClinic(t)
	server.Run("CREATE TABLE counters (id CHAR(36) PRIMARY KEY, total INT);\nCREATE TRIGGER count_visit AFTER INSERT ON visits FOR EACH ROW INSERT INTO counters VALUES (UUID(), 1)")
	laptop.Sync(server)
	for _, statement := range []string{"INSERT INTO counters VALUES (UUID(), 1) ON DUPLICATE KEY UPDATE total = total + 1", "REPLACE INTO counters VALUES (UUID(), 1)"} {
		_, err := laptop.TryRun(statement)
		require.ErrorContains(t, err, "full_only table counters", statement)
	}
	server.Run("CREATE TRIGGER count_allergy AFTER INSERT ON allergies FOR EACH ROW REPLACE INTO counters VALUES (UUID(), 1)")
	laptop.Sync(server)
	_, err := laptop.TryRun("INSERT INTO allergies VALUES (1, 'nuts')")
	require.ErrorContains(t, err, "full_only table counters")
	laptop.Run("INSERT INTO visits VALUES (11, 1, 1, 'new') ON DUPLICATE KEY UPDATE note = 'old'")
	laptop.Sync(server)
	assert.Equal(t, []string{"1"}, server.Run("SELECT total FROM counters"))
}

func TestDeletionOfCollisionDisclosesNothing(t *testing.T) {
	for name, test := range map[string]struct{ before, concurrent string }{
		"losing values":        {},
		"edit of both inserts": {concurrent: "UPDATE patients SET name = 'secret edit' WHERE id = 1"},
		"transfer of both":     {concurrent: "UPDATE patients SET clinic = 1, name = 'secret edit' WHERE id = 1"},
		"transfer to a third":  {before: "UPDATE patients SET clinic = 3 WHERE id = 1", concurrent: "UPDATE patients SET name = 'secret edit' WHERE id = 1"},
	} {
		for _, deleterName := range []string{"server", "south"} {
			t.Run(name+"/"+deleterName, func(t *testing.T) {
				server, laptop := newClinic(t)
				south, other := scopetest.NewLaptop(server, "second", "south"), scopetest.NewServer(t, "other")
				south.Run("INSERT INTO patients VALUES (1, 2, NULL, 'secret twin')")
				require.NoError(t, south.Upload(server)) // a laptop that has downloaded the collision refuses the deletion
				server.Run(cmp.Or(test.before, "SELECT 1"))
				other.CatchUp(server.Node)
				other.Run(cmp.Or(test.concurrent, "SELECT 1"))
				map[string]*scopetest.Node{"server": server, "south": south}[deleterName].Run("DELETE FROM patients WHERE id = 1")
				server.CatchUp(other.Node)
				south.Sync(server)
				laptop.Sync(server)
				requireNoSecret(t, laptop)
				assert.NotContains(t, strings.Join(south.DescribeStoredRecords(), "\n"), "Ada")
			})
		}
	}
}

func TestPinOpensNoLaterInsertOfItsKey(t *testing.T) {
	server, laptop := newClinic(t)
	south := scopetest.NewLaptop(server, "second", "south")
	server.Run("INSERT INTO patients VALUES (7, 3, NULL, 'Eve');\nCALL mesh_pin_row('north', 'patients', 'id', '7')")
	south.Run("INSERT INTO patients VALUES (7, 2, NULL, 'secret twin');\nINSERT INTO visits VALUES (70, 7, 1, 'secret note')")
	south.Sync(server)
	laptop.Sync(server)
	requireNoSecret(t, laptop)
	assert.Contains(t, laptop.Run(listNotes), "Eve")
	server.Run("DELETE FROM patients WHERE id = 7")
	laptop.Sync(server)
	requireNoSecret(t, laptop)
}

func TestInsertOfEvictedKeyInheritsNoEarlierEdit(t *testing.T) {
	server, laptop := newClinic(t)
	south := scopetest.NewLaptop(server, "second", "south")
	laptop.Run("INSERT INTO visits VALUES (11, 1, 1, 'fever');\nUPDATE patients SET clinic = 2 WHERE id = 1")
	laptop.Sync(server)
	laptop.Run("INSERT INTO patients VALUES (1, 1, NULL, 'Fay')")
	laptop.Sync(server)
	south.Sync(server)
	assert.Equal(t, []string{"Fay"}, laptop.Run(listNotes))
	assert.Subset(t, south.Run(listNotes), []string{"Ada", "cough", "fever"})
	assert.NotContains(t, south.Run(listNotes), "Fay")
}

func TestKeyUpdateCascadesAfterSeparationOfUntaggedInsert(t *testing.T) {
	founder, other := scopetest.NewServer(t, "founder"), scopetest.NewServer(t, "other")
	founder.Run(clinicSchema)
	other.CatchUp(founder.Node)
	founder.Run("INSERT INTO patients VALUES (7, 1, NULL, 'Eve')")
	separated := founder.Run("SELECT id FROM mesh_commits ORDER BY time DESC LIMIT 1")[0]
	other.Run("INSERT INTO patients VALUES (7, 1, NULL, 'Fay')")
	other.CatchUp(founder.Node)
	other.Run(fmt.Sprintf("CALL mesh_resolve('%s', 'separate', '%s', '[8]')", other.Run("SELECT id FROM mesh_conflicts")[0], separated))
	other.Run("INSERT INTO allergies VALUES (7, 'nuts');\nBEGIN;\nUPDATE patients SET id = 9, name = 'Fae' WHERE id = 7")
	const query = "SELECT id, patients.name FROM patients JOIN allergies ON patient = id WHERE allergies.name = 'nuts'"
	assert.Equal(t, []string{"9|Fae"}, other.Run(query))
	assert.Equal(t, []string{"9|Fae"}, other.Run("COMMIT;\n"+query))
	assert.Empty(t, listConflicts(other))
}

func TestAuthorGetsConflictOfSeparatedRowInDroppedTable(t *testing.T) {
	server, laptop := newClinic(t)
	laptop.Run("INSERT INTO visits VALUES (11, 1, 1, 'first')")
	server.Run("INSERT INTO visits VALUES (11, 1, 1, 'second')")
	separated := server.Run("SELECT id FROM mesh_commits ORDER BY time DESC LIMIT 1")[0]
	laptop.Sync(server)
	server.Run(fmt.Sprintf("CALL mesh_resolve('%s', 'separate', '%s', '[12]')", server.Run("SELECT id FROM mesh_conflicts")[0], separated))
	laptop.Sync(server)
	laptop.Run("UPDATE visits SET note = 'late' WHERE id = 12")
	server.Run("DROP TABLE results, visits")
	laptop.Sync(server)
	assert.Equal(t, listConflicts(server), listConflicts(laptop))
}

func TestConcurrentResolutionsOfCollisionLeaveAValueInScope(t *testing.T) {
	server, laptop := newClinic(t)
	laptop.Run("INSERT INTO patients VALUES (3, 1, NULL, 'Ben')")
	server.Run("INSERT INTO patients VALUES (3, 2, NULL, 'Cem')")
	laptop.Sync(server)
	other := scopetest.NewServer(t, "other")
	other.CatchUp(server.Node)
	for _, node := range []*scopetest.Node{server, other} {
		node.Run("CALL mesh_resolve('" + node.Run("SELECT id FROM mesh_conflicts WHERE column_name = 'name'")[0] + "', 'keep')")
	}
	server.CatchUp(other.Node)
	laptop.Sync(server)
	const readName = "SELECT name FROM patients WHERE id = 3"
	assert.Equal(t, server.Run(readName), laptop.Run(readName))
}

func TestTransferConcurrentWithSeparationChangesScopes(t *testing.T) {
	for action, expectedClinic := range map[string]string{"separate": "2", "keep": "1"} {
		server, north := newClinic(t)
		south := scopetest.NewLaptop(server, "second", "south")
		north.Run("BEGIN;\nINSERT INTO patients VALUES (3, 1, NULL, 'Ben');\nINSERT INTO visits VALUES (30, 3, 1, 'fever');\nCOMMIT")
		server.Run("INSERT INTO patients VALUES (3, 3, NULL, 'Cem')")
		require.NoError(t, north.Upload(server))
		resolve := func(column, action string) {
			const query = "SELECT id, v.version FROM mesh_conflicts, JSON_TABLE(detail, '$.versions[*]' COLUMNS (version TEXT PATH '$.id', node TEXT PATH '$.node')) v " +
				"WHERE column_name = '%s' AND v.node = 'laptop'"
			id, version, _ := strings.Cut(server.Run(fmt.Sprintf(query, column))[0], "|")
			server.Run(fmt.Sprintf("CALL mesh_resolve('%s', '%s'%s)", id, action, map[string]string{"separate": ", '" + version + "', '[4]'"}[action]))
		}
		requireHolder := func(clinic string) {
			for laptopClinic, laptop := range map[string]*scopetest.Node{"1": north, "2": south} {
				laptop.Sync(server)
				notes := laptop.Run(listNotes)
				assert.Equal(t, laptopClinic == clinic, slices.Contains(notes, "Ben"), "%s: clinic %s", action, laptopClinic)
				assert.Equal(t, laptopClinic == clinic, slices.Contains(notes, "after the transfer"), "%s: clinic %s", action, laptopClinic)
				assert.NotContains(t, notes, "Cem")
			}
		}
		resolve("name", "separate")
		south.Sync(server)
		scopetest.NewLaptop(server, "third", "north") // the index of north holds the separated row
		north.Run("UPDATE patients SET clinic = 2 WHERE id = 3")
		require.NoError(t, north.Upload(server))
		server.Run("UPDATE visits SET note = 'after the transfer' WHERE id = 30")
		requireHolder("2")
		if action == "keep" {
			server.Run("UPDATE patients SET clinic = 3 WHERE id = 4")
			requireHolder("3")
			server.Run("UPDATE patients SET clinic = 1 WHERE id = 4")
		}
		resolve("clinic", action)
		requireHolder(expectedClinic)
	}
}

func TestInsertOfDeletedKeyAdoptsChildThatWasWrittenWithoutParent(t *testing.T) {
	server, laptop := newClinic(t)
	laptop.Run("INSERT INTO patients VALUES (3, 1, NULL, 'Ben');\nDELETE FROM patients WHERE id = 3")
	laptop.Sync(server)
	laptop.Run("SET foreign_key_checks = 0;\nINSERT INTO visits VALUES (30, 3, 1, 'loaded');\nINSERT INTO patients VALUES (3, 1, NULL, 'Cem')")
	laptop.Sync(server)
	assert.Empty(t, server.Run("SELECT kind, row_key FROM mesh_conflicts"))
}
