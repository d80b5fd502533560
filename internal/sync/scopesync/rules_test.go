package scopesync_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"meshdb/internal/history/scopeadmin"
	"meshdb/internal/sync/scopesync/scopetest"
)

// Each sample belongs to its visit. The donor of the secret one is a patient of north.
const (
	createSamples = "CREATE TABLE samples (id INT PRIMARY KEY, visit INT, donor INT, note VARCHAR(40), CONSTRAINT by_visit FOREIGN KEY (visit) REFERENCES visits (id))"
	addDonorKey   = "ALTER TABLE samples ADD CONSTRAINT by_donor FOREIGN KEY (donor) REFERENCES patients (id)"
	addVisitKey   = "ALTER TABLE samples ADD CONSTRAINT by_visit FOREIGN KEY (visit) REFERENCES visits (id)"
	insertSamples = "INSERT INTO samples VALUES (1, 20, 1, 'secret sample'), (2, 10, 2, 'own')"
	sampleSchema  = createSamples + ";\n" + addDonorKey + ";\n" + insertSamples
)

func describeScopes(t *testing.T, node *scopetest.Node) scopeadmin.Description {
	description, err := scopeadmin.DescribeScopes(node.Store, node)
	require.NoError(t, err)
	return description
}

// describeRule returns the rule of a table, with its owner key or else its note.
func describeRule(t *testing.T, node *scopetest.Node, table string) string {
	for _, rule := range describeScopes(t, node).Tables {
		if rule.Table == table && rule.OwnerKey != "" {
			return "owned by " + rule.OwnerKey
		} else if rule.Table == table {
			return strings.TrimSuffix(string(rule.Rule)+": "+rule.Note, ": ")
		}
	}
	return ""
}

func requireNoSecretSample(t *testing.T, laptop *scopetest.Node, step string) {
	t.Helper()
	require.NotContains(t, strings.Join(laptop.DescribeStoredRecords(), "\n"), "secret sample", step)
}

func TestMigrationNeverSelectsAnotherOwnerKey(t *testing.T) {
	const withheld = "full_only: the foreign keys "
	for name, test := range map[string]struct{ migration, expectedRule string }{
		"copied parent": {`RENAME TABLE visits TO old_visits;
CREATE TABLE visits (id INT PRIMARY KEY, patient INT, FOREIGN KEY (patient) REFERENCES patients (id));
INSERT INTO visits SELECT id, patient FROM old_visits;
ALTER TABLE samples DROP FOREIGN KEY by_visit;
DROP TABLE results;
DROP TABLE old_visits;
` + addVisitKey, "owned by by_visit"},
		"parent replaced by an unrelated table": {"SET foreign_key_checks = 0;\nDROP TABLE visits;\nCREATE TABLE visits (id INT PRIMARY KEY)", withheld},
		"copied table with its keys in another order": {`RENAME TABLE samples TO old_samples;
CREATE TABLE samples (id INT PRIMARY KEY, visit INT, donor INT, note VARCHAR(40));
ALTER TABLE samples ADD CONSTRAINT new_donor FOREIGN KEY (donor) REFERENCES patients (id);
INSERT INTO samples SELECT * FROM old_samples;
ALTER TABLE samples ADD CONSTRAINT new_visit FOREIGN KEY (visit) REFERENCES visits (id);
DROP TABLE old_samples`, "owned by new_visit"},
		"dropped column": {"ALTER TABLE samples DROP FOREIGN KEY by_visit;\nALTER TABLE samples DROP visit", withheld},
		"column added again": {"ALTER TABLE samples DROP FOREIGN KEY by_visit;\nALTER TABLE samples DROP visit;\nALTER TABLE samples ADD visit INT;\n" +
			"UPDATE samples SET visit = 30 - 10 * id;\n" + addVisitKey, "owned by by_visit"},
		"full_only parent": {"CALL mesh_set_scope_table('visits', 'full_only')", withheld},
		"shared parent":    {"CALL mesh_set_scope_table('visits', 'shared')", withheld},
		"tie": {`DROP TABLE samples;
CREATE TABLE samples (id INT PRIMARY KEY, a INT, b INT, note TEXT, CONSTRAINT by_a FOREIGN KEY (a) REFERENCES visits (id), FOREIGN KEY (b) REFERENCES patients (id));
` + insertSamples + ";\nALTER TABLE samples DROP FOREIGN KEY by_a", withheld},
		"unique reference": {`DROP TABLE samples;
CREATE TABLE samples (id INT PRIMARY KEY, a VARCHAR(40), b INT, note TEXT, FOREIGN KEY (a) REFERENCES patients (chart));
INSERT INTO samples VALUES (1, 'S2', 1, 'secret sample');
ALTER TABLE samples ADD FOREIGN KEY (b) REFERENCES patients (id)`, withheld},
	} {
		t.Run(name, func(t *testing.T) {
			server, laptop := newClinic(t)
			server.Run(sampleSchema)
			for statement := range strings.SplitSeq(test.migration, ";\n") {
				server.Run(statement)
				laptop.Sync(server)
				requireNoSecretSample(t, laptop, statement)
			}
			assert.True(t, strings.HasPrefix(describeRule(t, server, "samples"), test.expectedRule), describeRule(t, server, "samples"))
			if test.expectedRule != withheld {
				assert.Equal(t, []string{"own"}, laptop.Run("SELECT note FROM samples"))
			}
		})
	}
}

func TestRandomMigrationsNeverFollowSecondForeignKey(t *testing.T) {
	migrations := []string{
		addDonorKey, addVisitKey, "ALTER TABLE samples DROP FOREIGN KEY by_visit", "ALTER TABLE samples DROP FOREIGN KEY by_donor",
		"ALTER TABLE visits DROP FOREIGN KEY visit_patient", "ALTER TABLE samples DROP visit", "ALTER TABLE samples ADD visit INT",
		"ALTER TABLE samples RENAME COLUMN visit TO visit_STEP", "ALTER TABLE samples MODIFY visit BIGINT", "ALTER TABLE visits DROP patient",
		"CALL mesh_set_scope_table('visits', 'full_only')", "CALL mesh_set_scope_table('visits', 'visit_patient')", "CALL mesh_set_scope_table('samples', 'by_visit')",
		"DROP TABLE visits", "CREATE TABLE visits (id INT PRIMARY KEY, patient INT, CONSTRAINT visit_patient FOREIGN KEY (patient) REFERENCES patients (id))",
		"RENAME TABLE visits TO old_STEP;\nCREATE TABLE visits LIKE old_STEP;\nINSERT INTO visits SELECT * FROM old_STEP;\nDROP TABLE old_STEP",
		"RENAME TABLE samples TO old_STEP;\nCREATE TABLE samples LIKE old_STEP;\nINSERT INTO samples SELECT * FROM old_STEP;\nDROP TABLE old_STEP",
		"RENAME TABLE patients TO old_STEP;\nCREATE TABLE patients LIKE old_STEP;\nINSERT INTO patients SELECT * FROM old_STEP;\nDROP TABLE old_STEP",
	}
	for seed := range uint64(40) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			server, laptop := newClinic(t)
			server.Run(sampleSchema + ";\nSET foreign_key_checks = 0")
			random, steps := rand.New(rand.NewPCG(seed, 1)), ""
			for step := range 10 {
				for statement := range strings.SplitSeq(strings.ReplaceAll(migrations[random.IntN(len(migrations))], "STEP", fmt.Sprint(step)), ";\n") {
					if _, err := server.TryRun(statement); err != nil {
						break
					}
					laptop.Sync(server)
					steps += "\n" + statement
					requireNoSecretSample(t, laptop, steps)
				}
			}
		})
	}
}

func TestConcurrentForeignKeysWithholdTable(t *testing.T) {
	server, laptop := newClinic(t)
	server.Run("CREATE TABLE samples (id INT PRIMARY KEY, visit INT, donor INT, note VARCHAR(40));\n" + insertSamples)
	other := scopetest.NewServer(t, "other")
	other.Pull(server.Node)
	other.Run(addDonorKey)
	server.Run("UPDATE drugs SET name = 'later';\n" + addVisitKey)
	server.Pull(other.Node)
	laptop.Sync(server)
	requireNoSecret(t, laptop)
	assert.Contains(t, describeRule(t, server, "samples"), "full_only until mesh_set_scope_table names one")
	server.Run("CALL mesh_set_scope_table('samples', 'by_visit')")
	laptop.Sync(server)
	assert.Equal(t, []string{"own"}, laptop.Run("SELECT note FROM samples"))
}

func TestKeyOfParentTiesOnlyWithConcurrentKeyOfChild(t *testing.T) {
	additions := []string{"ALTER TABLE trips ADD FOREIGN KEY (patient) REFERENCES patients (id)", addDonorKey}
	for first, ownerKey := range []string{"by_trip", "by_donor"} {
		for _, isConcurrent := range []bool{true, false} {
			server, _ := newClinic(t)
			server.Run("CREATE TABLE trips (id INT PRIMARY KEY, patient INT, drug INT);\n" +
				"CREATE TABLE samples (id INT PRIMARY KEY, trip INT, donor INT, CONSTRAINT by_trip FOREIGN KEY (trip) REFERENCES trips (id))")
			other := scopetest.NewServer(t, "other")
			other.Pull(server.Node)
			server.Run(additions[first] + ";\nALTER TABLE trips ADD FOREIGN KEY (drug) REFERENCES drugs (id)")
			expected := "full_only until mesh_set_scope_table names one"
			if !isConcurrent {
				other.Pull(server.Node)
				expected = "owned by " + ownerKey
			}
			other.Run(additions[1-first])
			server.Pull(other.Node)
			assert.Contains(t, describeRule(t, server, "samples"), expected, "first=%d isConcurrent=%v", first, isConcurrent)
		}
	}
}

func TestRulePassesOnlyToSuccessor(t *testing.T) {
	const (
		renameDrugs = "SET foreign_key_checks = 0;\nRENAME TABLE drugs TO old_drugs;\n"
		restrict    = "CALL mesh_set_scope_table('allergies', 'full_only');\n"
		ownedTable  = " (id INT PRIMARY KEY, patient INT, CONSTRAINT owner FOREIGN KEY (patient) REFERENCES patients (id))"
		unshared    = "full_only: a shared table had its name"
	)
	for migration, expected := range map[string][2]string{
		renameDrugs + "CREATE TABLE drugs LIKE old_drugs;\nDROP TABLE old_drugs":                                                                 {"drugs", "shared_writable"},
		renameDrugs + "CREATE TABLE drugs LIKE old_drugs;\nDROP TABLE old_drugs;\nRENAME TABLE drugs TO remedies":                                {"remedies", "shared_writable"},
		renameDrugs + "DROP TABLE old_drugs;\nCREATE TABLE old_drugs (id INT PRIMARY KEY, code INT)":                                             {"old_drugs", "shared_writable"},
		renameDrugs + "CREATE TABLE drugs (id INT PRIMARY KEY, taken_by TEXT);\nDROP TABLE old_drugs":                                            {"drugs", unshared},
		renameDrugs + "DROP TABLE old_drugs;\nCREATE TABLE old_drugs" + ownedTable:                                                               {"old_drugs", "owned by owner"},
		restrict + "RENAME TABLE allergies TO old_allergies;\nCREATE TABLE allergies" + ownedTable:                                               {"allergies", "full_only"},
		restrict + "RENAME TABLE allergies TO risks;\nDROP TABLE risks;\nCREATE TABLE risks" + ownedTable:                                        {"risks", "full_only"},
		restrict + "DROP TABLE allergies;\nCREATE TABLE allergies" + ownedTable + ";\nRENAME TABLE allergies TO risks":                           {"risks", "full_only"},
		"ALTER TABLE patients DROP clinic;\nALTER TABLE patients ADD clinic BIGINT;\nALTER TABLE patients RENAME COLUMN clinic TO site":          {"patients", "root"},
		"ALTER TABLE patients RENAME COLUMN clinic TO site;\nALTER TABLE patients ADD clinic INT;\nALTER TABLE patients DROP site":               {"patients", "root"},
		"ALTER TABLE patients RENAME COLUMN clinic TO site;\nALTER TABLE patients ADD clinic INT, ADD ward INT;\nALTER TABLE patients DROP site": {"patients", "full_only"},
	} {
		server, _ := newClinic(t)
		server.Run(migration)
		assert.True(t, strings.HasPrefix(describeRule(t, server, expected[0]), expected[1]), "%s gives %s", migration, describeRule(t, server, expected[0]))
		warnings := strings.Join(describeScopes(t, server).Warnings, "; ")
		assert.Equal(t, expected == [2]string{"patients", "full_only"}, strings.Contains(warnings, "the root column patients.clinic was dropped"), migration)
		assert.Equal(t, expected[1] == unshared, strings.HasSuffix(warnings, "sets their rules: main.drugs"), migration)
	}
}

func TestDeletedRowKeepsItsScopeAfterDefinitionChanges(t *testing.T) {
	for name, test := range map[string]struct {
		change        string
		keepsOwnScope bool
	}{
		"new label":       {"ALTER TABLE patients MODIFY site ENUM('east', 'north', 'south')", true},
		"retype":          {"ALTER TABLE patients MODIFY site VARCHAR(9)", true},
		"replaced column": {"ALTER TABLE patients DROP site;\nALTER TABLE patients ADD site TEXT", true},
		"other column":    {"ALTER TABLE patients ADD district ENUM('south', 'north');\nCALL mesh_set_scope_root('patients', 'district')", false},
	} {
		t.Run(name, func(t *testing.T) {
			server, laptop := newClinic(t)
			server.Run(`ALTER TABLE patients ADD site ENUM('north', 'south');
UPDATE patients SET site = clinic;
CALL mesh_set_scope_root('patients', 'site');
CALL mesh_set_scope('north', '["north"]');
CALL mesh_set_scope('south', '["south"]')`)
			other := scopetest.NewServer(t, "other")
			other.Pull(server.Node)
			other.Run("INSERT INTO visits VALUES (11, 1, 1, 'orphan'), (21, 2, 1, 'secret orphan');\nUPDATE patients SET name = 'secret edit' WHERE id = 2")
			server.Run("DELETE FROM patients")
			server.Pull(other.Node)
			server.Run(test.change)
			laptop.Sync(server)
			requireNoSecret(t, laptop)
			assert.Equal(t, test.keepsOwnScope, len(laptop.Run("SELECT note FROM visits")) == 1)
		})
	}
}

func TestHiddenRowDoesNotFollowValueOfFormerOwnerKey(t *testing.T) {
	server, laptop := newClinic(t)
	server.Run(sampleSchema + ";\nINSERT INTO visits VALUES (1, 2, 1, 'secret');\nUPDATE samples SET visit = 1, donor = 2 WHERE id = 1")
	other := scopetest.NewServer(t, "other")
	other.Pull(server.Node)
	other.Run("UPDATE samples SET note = 'secret edit' WHERE id = 1")
	server.Run("DELETE FROM samples;\nCALL mesh_set_scope_table('samples', 'by_donor')")
	server.Pull(other.Node)
	laptop.Sync(server)
	requireNoSecret(t, laptop)
}

func TestConcurrentDefinitionsGiveTheirIntersection(t *testing.T) {
	for _, changes := range [][2]string{
		{"CALL mesh_set_scope('north', '[1]')", "CALL mesh_set_scope('north', '[1, 2, 3]')"},
		{"CALL mesh_set_scope_table('audit', 'full_only')", "CALL mesh_set_scope_table('audit', 'shared')"},
		{"CALL mesh_set_scope_root('patients', 'clinic')", "ALTER TABLE patients ADD region INT DEFAULT 1;\nCALL mesh_set_scope_root('patients', 'region')"},
	} {
		for narrow := range 2 {
			server, laptop := newClinic(t)
			nodes := [2]*scopetest.Node{server, scopetest.NewServer(t, "other")}
			nodes[1].Pull(server.Node)
			nodes[0].Run(changes[narrow])
			nodes[1].Run(changes[1-narrow])
			server.Pull(nodes[1].Node)
			laptop.Sync(server)
			requireNoSecret(t, laptop)
			assert.Len(t, describeScopes(t, server).Warnings, 1, changes)

			server.Run(changes[0])
			laptop.Sync(server)
			assert.Empty(t, describeScopes(t, server).Warnings, changes)
			assert.Equal(t, []string{"Ada", "cough", "latex"}, laptop.Run(listNotes))
		}
	}
}

func TestReusedKeyBringsNoChildrenWhileConstraintIsDropped(t *testing.T) {
	server, laptop := newClinic(t)
	server.Run(`ALTER TABLE visits DROP FOREIGN KEY visit_patient;
DELETE FROM patients WHERE id = 2;
INSERT INTO patients VALUES (2, 1, NULL, 'Eve');
INSERT INTO visits VALUES (21, 2, 1, 'fever')`)
	laptop.Sync(server)
	requireNoSecret(t, laptop)
	assert.Equal(t, []string{"Ada", "Eve", "cough", "fever", "latex"}, laptop.Run(listNotes))
}
