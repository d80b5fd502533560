package scopesync_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"

	"meshdb/internal/sync/scopesync/scopetest"
)

const transferToSouth = "UPDATE patients SET clinic = 2 WHERE id = 1"

func TestAuthorGetsNothingThatWasWrittenAfterTransfer(t *testing.T) {
	for name, test := range map[string]struct{ synced, offline, afterTransfer, concurrent string }{
		"deleted patient": {offline: "DELETE FROM patients", afterTransfer: "UPDATE patients SET name = 'secret' WHERE id = 1"},
		"deleted visit":   {offline: "DELETE FROM visits", afterTransfer: "UPDATE visits SET note = 'secret' WHERE id = 10"},
		"cascade":         {offline: "DELETE FROM patients", afterTransfer: "UPDATE visits SET note = 'secret' WHERE id = 10"},
		"new child":       {offline: "DELETE FROM visits", afterTransfer: "INSERT INTO results (visit, scan) VALUES (10, 'secret')"},
		"edit of a deleted row": {
			offline: "UPDATE visits SET drug = NULL", afterTransfer: "UPDATE visits SET note = 'secret' WHERE id = 10", concurrent: "DELETE FROM visits WHERE id = 10",
		},
		"orphan": {
			synced: "INSERT INTO visits VALUES (11, 1, 1, 'own')", afterTransfer: "UPDATE visits SET note = 'secret' WHERE id = 11",
			concurrent: "SET foreign_key_checks = 0;\nDELETE FROM patients WHERE id = 1",
		},
		"child of an orphan": {
			synced: "INSERT INTO visits VALUES (11, 1, 1, 'own')", afterTransfer: "INSERT INTO results (visit, scan) VALUES (11, 'secret')",
			concurrent: "SET foreign_key_checks = 0;\nDELETE FROM patients WHERE id = 1",
		},
		"dropped table": {
			offline: "UPDATE visits SET drug = NULL", afterTransfer: "UPDATE visits SET note = 'secret' WHERE id = 10", concurrent: "DROP TABLE results, visits",
		},
	} {
		for _, writerKind := range []string{"server", "laptop"} {
			t.Run(name+"/"+writerKind, func(t *testing.T) {
				server, laptop := newClinic(t)
				south, other := scopetest.NewLaptop(server, "second", "south"), scopetest.NewServer(t, "other")
				server.Run(transferToSouth)
				other.CatchUp(server.Node)
				if test.synced != "" {
					laptop.Run(test.synced)
					laptop.Sync(server)
				} else {
					laptop.Run(test.offline)
				}
				south.Sync(server)
				map[string]*scopetest.Node{"server": server, "laptop": south}[writerKind].Run(test.afterTransfer)
				south.Sync(server)
				if test.concurrent != "" {
					other.Run(test.concurrent)
					server.CatchUp(other.Node)
				}
				laptop.Sync(server)
				requireNoSecret(t, laptop)
				south.Sync(server)
				assert.NotEmpty(t, listConflicts(server))
				if name != "dropped table" {
					assert.Equal(t, listConflicts(server), listConflicts(south))
				}
			})
		}
	}
}

func TestHiddenRowsAndOrphansBelongToScopeOfDeletedOwner(t *testing.T) {
	for _, deletion := range []string{"DELETE FROM patients WHERE id = 1", "DELETE FROM visits WHERE id = 10"} {
		server, laptop := newClinic(t)
		south := scopetest.NewLaptop(server, "second", "south")
		laptop.Run(deletion)
		server.Run("UPDATE visits SET note = 'edit' WHERE id = 10;\nINSERT INTO visits VALUES (11, 1, 1, 'late');\nINSERT INTO results (visit, scan) VALUES (10, 'orphan')")
		laptop.Sync(server)
		assert.Equal(t, listConflicts(server), listConflicts(laptop))
		assert.Equal(t, []string{"late", "orphan"}, laptop.Run("SELECT note FROM visits UNION ALL SELECT scan FROM results"))
		assert.Contains(t, laptop.Run("SELECT detail FROM mesh_conflicts WHERE kind = 'delete'")[0], `"edit"`)
		south.Sync(server)
		assert.Empty(t, listConflicts(south))
	}
}

func TestOrphanFollowsTransferThroughDeletedParent(t *testing.T) {
	server, laptop := newClinic(t)
	south := scopetest.NewLaptop(server, "second", "south")
	laptop.Run("DELETE FROM visits")
	server.Run("INSERT INTO results (visit, scan) VALUES (10, 'orphan')")
	laptop.Sync(server)
	south.Sync(server)
	server.Run(transferToSouth)
	laptop.Sync(server)
	south.Sync(server)
	assert.Empty(t, laptop.Run("SELECT scan FROM results"))
	assert.Equal(t, []string{"orphan"}, south.Run("SELECT scan FROM results"))
}

func TestInsertSeesMarkersThatServerWrote(t *testing.T) {
	server, laptop := newClinic(t)
	server.Run("INSERT INTO visits VALUES (11, 1, 1, 'reverted')")
	server.Run("CALL mesh_revert('" + server.Run("SELECT id FROM mesh_commits ORDER BY time DESC LIMIT 1")[0] + "')")
	server.Run("DELETE FROM patients")
	server.CollectAll()
	laptop.Sync(server)
	second := scopetest.NewLaptop(server, "second", "north")
	assert.Len(t, second.DescribeStoredRecords(), 5, "it has the drug, and no marker of another scope")
	second.Run("INSERT INTO patients VALUES (1, 1, 'N1', 'Ada');\nINSERT INTO visits VALUES (10, 1, 1, 'a'), (11, 1, 1, 'b');\nINSERT INTO allergies VALUES (1, 'latex')")
	second.Sync(server)
	assert.Empty(t, listConflicts(server))
	assert.Equal(t, []string{"Ada", "a", "b", "latex"}, server.Run(listNotes))
}

func TestInsertSeesMarkerOfKeyThatScopeHad(t *testing.T) {
	for name, test := range map[string]struct{ script, concurrent, action string }{
		"pinned row": {script: "INSERT INTO patients VALUES (7, 2, NULL, 'Eve');\nCALL mesh_pin_row('north', 'patients', 'id', '7');\nDELETE FROM patients WHERE id = 7"},
		"moved row":  {script: "UPDATE patients SET id = 7 WHERE id = 1;\nDELETE FROM patients WHERE id = 7"},
		"kept deletion": {
			script: "INSERT INTO patients VALUES (7, 1, NULL, 'Eve')", concurrent: "UPDATE patients SET clinic = 2 WHERE id = 7", action: "keep",
		},
		"row with a concurrent transfer": {
			script: "INSERT INTO patients VALUES (7, 1, NULL, 'Eve')", concurrent: "UPDATE patients SET clinic = 2, name = 'secret' WHERE id = 7",
		},
	} {
		t.Run(name, func(t *testing.T) {
			server, laptop := newClinic(t)
			if server.Run(test.script); test.concurrent != "" {
				other := scopetest.NewServer(t, "other")
				other.CatchUp(server.Node)
				other.Run(test.concurrent)
				server.Run("DELETE FROM patients WHERE id = 7")
				server.CatchUp(other.Node)
			}
			if test.action != "" {
				server.Run(fmt.Sprintf("CALL mesh_resolve('%s', '%s')", server.Run("SELECT id FROM mesh_conflicts")[0], test.action))
			}
			laptop.Sync(server)
			laptop.Run("INSERT INTO patients VALUES (7, 1, NULL, 'Fay')")
			laptop.Sync(server)
			requireNoSecret(t, laptop)
			assert.Equal(t, []string{"Fay"}, server.Run("SELECT name FROM patients WHERE id = 7"))
		})
	}
}

func TestDeletionSupersedesAffirmation(t *testing.T) {
	server, laptop := newClinic(t)
	laptop.Run("INSERT INTO visits VALUES (11, 1, 1, 'late')")
	server.Run("DELETE FROM patients WHERE id = 1")
	laptop.Sync(server)
	server.Run("CALL mesh_resolve('" + server.Run("SELECT id FROM mesh_conflicts")[0] + "', 'restore')")
	laptop.Sync(server)
	laptop.Run("DELETE FROM visits WHERE id = 11")
	laptop.Sync(server)
	assert.Empty(t, listConflicts(server))
}

func TestLatePinOfDeletedRowBringsItsOrphans(t *testing.T) {
	server, laptop := newClinic(t)
	other := scopetest.NewServer(t, "other")
	other.CatchUp(server.Node)
	other.Run("INSERT INTO visits VALUES (21, 2, 1, 'late')")
	server.Run("DELETE FROM patients WHERE id = 2")
	server.CatchUp(other.Node)
	laptop.Sync(server)
	other.Run("CALL mesh_pin_row('north', 'patients', 'id', '2')")
	server.CatchUp(other.Node)
	laptop.Sync(server)
	assert.Contains(t, laptop.Run(listNotes), "late")
}

func TestReferenceWithoutConstraintIsNoOrphanOfEarlierRow(t *testing.T) {
	server, laptop := newClinic(t)
	server.Run("DELETE FROM visits WHERE id = 10;\nINSERT INTO visits VALUES (10, 2, 1, 'south');\nCREATE TABLE notes (id INT PRIMARY KEY, visit INT)")
	other := scopetest.NewServer(t, "other")
	other.Pull(server.Node)
	server.Run("ALTER TABLE notes ADD FOREIGN KEY (visit) REFERENCES visits (id)")
	other.Run("INSERT INTO notes VALUES (1, 10)")
	server.Pull(other.Node)
	laptop.Sync(server)
	assert.Empty(t, laptop.Run("SELECT id FROM notes"))
}
