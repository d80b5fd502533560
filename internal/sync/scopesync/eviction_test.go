package scopesync_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"meshdb/internal/sync/scopesync/scopetest"
)

func TestUndoneDeletionDoesNotReturnTransferredRow(t *testing.T) {
	for name, scripts := range map[string][2]string{
		"patient": {"UPDATE patients SET clinic = 2, name = 'secret edit' WHERE id = 1;\nINSERT INTO visits VALUES (11, 1, 1, 'secret note')", "DELETE FROM patients"},
		"visit":   {"UPDATE visits SET patient = 2, note = 'secret edit' WHERE id = 10", "DELETE FROM visits"},
	} {
		t.Run(name, func(t *testing.T) {
			server, laptop := newClinic(t)
			server.Run(scripts[0])
			laptop.Run(scripts[1])
			deletion := laptop.Run(getLastCommit)[0]
			laptop.Sync(server)
			server.Run("CALL mesh_revert('" + deletion + "')")
			laptop.Sync(server)
			requireNoSecret(t, laptop)
			assert.Contains(t, scopetest.NewLaptop(server, "second", "south").Run(listNotes), "secret edit")
		})
	}
}

func TestResolutionNoticesOldVersionsThatATransferBrings(t *testing.T) {
	server, laptop := newClinic(t)
	other := scopetest.NewServer(t, "other")
	other.CatchUp(server.Node)
	for _, id := range []string{"20", "10"} {
		other.Run("UPDATE visits SET note = 'other' WHERE id = " + id)
		server.Run("UPDATE visits SET note = 'server' WHERE id = " + id)
	}
	server.CatchUp(other.Node)
	laptop.Sync(server)
	require.Len(t, listConflicts(laptop), 1)
	server.Run("UPDATE patients SET clinic = 1")
	laptop.Sync(server)
	_, err := laptop.TryRun("CALL mesh_resolve_all('keep')")
	require.ErrorContains(t, err, "arrived later")

	require.Len(t, laptop.Run("SELECT id, detail FROM mesh_conflicts"), 2)
	laptop.Run("CALL mesh_resolve_all('keep')")
}

func TestTailOfAnotherLaptopShowsNoEvictedRow(t *testing.T) {
	for name, makeTail := range map[string]func(server, laptop *scopetest.Node){
		"keep": func(server, laptop *scopetest.Node) {
			server.Run("INSERT INTO patients VALUES (5, 1, 'N5', 'Eve')")
			inserted := server.Run(getLastCommit)[0]
			server.Run("UPDATE patients SET name = 'Eva' WHERE id = 5;\nCALL mesh_revert('" + inserted + "')")
			laptop.Sync(server)
			laptop.Run("CALL mesh_resolve_all('keep')")
		},
		"reverted deletion": func(server, laptop *scopetest.Node) {
			server.Run("INSERT INTO patients VALUES (5, 1, 'N5', 'Eve')")
			laptop.Sync(server)
			laptop.Run("UPDATE patients SET name = 'Eva' WHERE id = 5;\nDELETE FROM patients WHERE id = 5")
			laptop.Run("CALL mesh_revert('" + laptop.Run(getLastCommit)[0] + "')")
		},
	} {
		t.Run(name, func(t *testing.T) {
			server, older := newClinic(t)
			newer := scopetest.NewLaptop(server, "second", "north")
			makeTail(server, older)
			server.Run("UPDATE patients SET clinic = 2 WHERE id = 5")
			newer.Sync(server)
			require.NoError(t, older.Upload(newer))
			assert.Subset(t, older.Run("SELECT * FROM patients"), newer.Run("SELECT * FROM patients"))
			newer.Sync(server)
		})
	}
}

func TestInsertOverEditOfEvictedRowIsRefused(t *testing.T) {
	server, laptop := newClinic(t)
	laptop.Run("UPDATE patients SET name = 'unsent'")
	server.Run("UPDATE patients SET clinic = 2")
	laptop.Download(server)
	_, err := laptop.TryRun("INSERT INTO patients VALUES (1, 1, NULL, 'Fay')")
	require.ErrorContains(t, err, "a row outside the scope has taken")
}

func TestEvictedRowThatTailHasMovedReturnsWithTheUpload(t *testing.T) {
	server, laptop := newClinic(t)
	laptop.Run("INSERT INTO patients VALUES (3, 1, NULL, 'Cem');\nUPDATE visits SET patient = 3")
	server.Run("UPDATE patients SET clinic = 2")
	laptop.Download(server)
	assert.Equal(t, []string{"Cem"}, laptop.Run(listNotes))
	laptop.Sync(server)
	assert.Equal(t, []string{"Cem", "cough"}, laptop.Run(listNotes))
}

func TestSnapshotDoesNotReadTableThatALaterRuleHasOpened(t *testing.T) {
	server, laptop := newClinic(t)
	laptop.Run("BEGIN;\nSELECT * FROM patients")
	server.Run("CALL mesh_set_scope_table('audit', 'shared')")
	laptop.Download(server)
	laptop.Run("SELECT * FROM drugs")
	_, err := laptop.TryRun("SELECT COUNT(*) FROM audit")
	require.ErrorContains(t, err, "errno 1213")
	assert.Equal(t, []string{"1"}, laptop.Run("ROLLBACK;\nSELECT COUNT(*) FROM audit"))
}

func TestPinOfDeletedRowCanBeReleased(t *testing.T) {
	for key, script := range map[string]string{
		"2": "DELETE FROM patients WHERE id = 2;\nINSERT INTO patients VALUES (2, 2, NULL, 'secret successor')",
		"7": "UPDATE patients SET id = 7 WHERE id = 2;\nDELETE FROM patients WHERE id = 7",
	} {
		server, _ := newClinic(t)
		server.Run("CALL mesh_pin_row('north', 'patients', 'id', '2');\n" + script + ";\nCALL mesh_unpin_row('north', 'patients', 'id', '" + key + "')")
		assert.Empty(t, describeScopes(t, server).Scopes[0].Pins, script)
	}
}

func TestPinFollowsOnlyTheCopyOfItsRow(t *testing.T) {
	for columns, expected := range map[string][]string{"id": {"Ada", "secret name"}, "5 - id": {"Ada"}} {
		server, laptop := newClinic(t)
		server.Run(`INSERT INTO patients VALUES (3, 2, NULL, 'secret neighbour');
CALL mesh_pin_row('north', 'patients', 'id', '2');
SET foreign_key_checks = 0;
RENAME TABLE patients TO old_patients;
CREATE TABLE patients LIKE old_patients;
INSERT INTO patients SELECT ` + columns + `, clinic, chart, name FROM old_patients;
DROP TABLE old_patients`)
		laptop.Sync(server)
		assert.Equal(t, expected, laptop.Run("SELECT name FROM patients ORDER BY name"))
		if len(expected) == 2 {
			server.Run("CALL mesh_unpin_row('north', 'patients', 'chart', 'S2')")
			laptop.Sync(server)
			requireNoSecret(t, laptop)
		}
	}
}

func TestTransactionAcrossDownloadOfRevertIsOnReviewList(t *testing.T) {
	server, laptop := newClinic(t)
	server.Run("INSERT INTO patients VALUES (3, 1, NULL, 'Cem');\nINSERT INTO visits VALUES (30, 3, 1, 'fever')")
	server.Run("BEGIN;\nUPDATE visits SET patient = 1 WHERE patient = 3;\nDELETE FROM patients WHERE id = 3;\nCOMMIT")
	merged := server.Run(getLastCommit)[0]
	laptop.Sync(server)
	laptop.Run("BEGIN;\nINSERT INTO visits VALUES (11, 1, 1, 'for either')")
	server.Run("CALL mesh_revert('" + merged + "')")
	laptop.Download(server)
	laptop.Run("COMMIT")
	laptop.Sync(server)
	assert.Len(t, server.Run("CALL mesh_review('"+merged+"')"), 1)
}

func TestOrphanFollowsParentThatWasDeletedUnderAnotherKey(t *testing.T) {
	server, laptop := newClinic(t)
	other := scopetest.NewServer(t, "other")
	server.Run("UPDATE patients SET id = id + 6;\nUPDATE visits SET id = id + 6")
	other.CatchUp(server.Node)
	other.Run("INSERT INTO visits VALUES (11, 7, 1, 'late'), (21, 8, 1, 'secret');\nINSERT INTO results (visit, scan) VALUES (16, 'late'), (26, 'secret')")
	server.Run("DELETE FROM patients")
	laptop.Sync(server)
	server.CatchUp(other.Node)
	laptop.Sync(server)
	requireNoSecret(t, laptop)
	assert.Equal(t, []string{"late", "late"}, laptop.Run("SELECT note FROM visits UNION ALL SELECT scan FROM results"))
}

func TestRowThatWasDeletedBeforeTheScopesKeepsItsOrphans(t *testing.T) {
	server, other := scopetest.NewServer(t, "server"), scopetest.NewServer(t, "other")
	tables, rest, _ := strings.Cut(clinicSchema, ";\nCALL")
	definitions, rows, _ := strings.Cut(rest, ";\nINSERT")
	server.Run(tables + ";\nINSERT" + rows)
	other.CatchUp(server.Node)
	other.Run("INSERT INTO visits VALUES (11, 1, 1, 'late'), (21, 2, 1, 'secret');\nINSERT INTO results (visit, scan) VALUES (10, 'late'), (20, 'secret');\n" +
		"UPDATE patients SET name = IF(id = 1, 'late', 'secret edit')")
	server.Run("DELETE FROM patients")
	server.CatchUp(other.Node)
	server.Run("CALL" + definitions)
	laptop := scopetest.NewLaptop(server, "laptop", "north")
	for range 2 {
		requireNoSecret(t, laptop)
		assert.Equal(t, []string{"late", "late"}, laptop.Run("SELECT note FROM visits UNION ALL SELECT scan FROM results"))
		assert.Contains(t, listConflicts(laptop), "delete|patients|[1]|NULL")
		require.NoError(t, server.Confirm(server.GetCoverage()))
		server.CollectAll()
		laptop = scopetest.NewLaptop(server, "second", "north")
	}
}
