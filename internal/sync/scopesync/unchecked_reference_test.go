package scopesync_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"meshdb/internal/sync/scopesync/scopetest"
)

const listOrphans = "SELECT table_name FROM mesh_conflicts WHERE kind = 'foreign_key'"

// The author gets the change by a download that lacks its commit. The colleague has that download before it gets the commit.
func TestReferenceOfTailIsListedWhileItsParentIsAbsent(t *testing.T) {
	const referToChart = "UPDATE visits SET chart = 'N3'"
	for name, test := range map[string]struct {
		write, change, table string
		// isOrphan is true if a server lists the conflict, and isKnown if the laptops can tell that.
		isOrphan, isKnown bool
	}{
		"deletion":            {"INSERT INTO visits (id, patient) VALUES (11, 3)", "DELETE FROM patients WHERE id = 3", "visits", true, true},
		"reference in key":    {"INSERT INTO allergies VALUES (3, 'nuts')", "DELETE FROM patients WHERE id = 3", "allergies", true, true},
		"moved child":         {"UPDATE allergies SET patient = 3", "DELETE FROM patients WHERE id = 3", "allergies", true, true},
		"shared parent":       {"UPDATE visits SET drug = 2", "DELETE FROM drugs WHERE id = 2", "visits", true, true},
		"reused key":          {"INSERT INTO visits (id, patient) VALUES (11, 3)", "UPDATE patients SET id = 7 WHERE id = 3;\nINSERT INTO patients VALUES (3, 1, NULL, 'Cem')", "visits", true, true},
		"second key update":   {"INSERT INTO visits (id, patient) VALUES (11, 5)", "UPDATE patients SET id = 7 WHERE id = 5", "visits", true, false},
		"unique value":        {referToChart, "DELETE FROM patients WHERE id = 3", "visits", true, false},
		"transfer":            {"INSERT INTO visits (id, patient) VALUES (11, 3)", "UPDATE patients SET clinic = 2 WHERE id = 3", "visits", false, false},
		"transfer of a donor": {referToChart, "UPDATE patients SET clinic = 2 WHERE id = 3", "visits", false, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			server, author := newClinic(t)
			server.Run(`ALTER TABLE visits ADD chart VARCHAR(40), ADD FOREIGN KEY (chart) REFERENCES patients (chart);
INSERT INTO drugs VALUES (2, 'iron');
INSERT INTO patients VALUES (3, 1, 'N3', 'Ben'), (4, 1, NULL, 'Eve');
UPDATE patients SET id = 5 WHERE id = 4`)
			author.Sync(server)
			author.Run(test.write)
			server.Run(test.change)
			colleague := scopetest.NewLaptop(server, "colleague", "north")
			author.Download(server)
			require.NoError(t, author.Upload(colleague))
			for _, laptop := range []*scopetest.Node{author, colleague} {
				assert.Equal(t, []string{test.table}, laptop.Run(listOrphans))
				laptop.GetDigest() // which verifies the store
			}
			if !test.isKnown {
				_, err := author.TryRun("CALL mesh_resolve('" + author.Run("SELECT id FROM mesh_conflicts")[0] + "', 'delete')")
				assert.ErrorContains(t, err, "can have left the scope")
				assert.Contains(t, author.Run("SELECT detail FROM mesh_conflicts")[0], "the next sync with a server")
			}
			author.Sync(server)
			colleague.Sync(server)
			assert.Equal(t, test.isOrphan, len(server.Run(listOrphans)) == 1)
		})
	}
}

func TestNewRowDoesNotAdoptUnsentChildOfEvictedParent(t *testing.T) {
	server, laptop := newClinic(t)
	laptop.Run(insertVisit)
	server.Run("UPDATE patients SET clinic = 2 WHERE id = 1")
	laptop.Download(server)
	_, err := laptop.TryRun("INSERT INTO patients VALUES (1, 1, NULL, 'Fay')")
	require.ErrorContains(t, err, "a row outside the scope has taken")
	laptop.Run("UPDATE visits SET note = 'corrected'")
	server.Run("UPDATE patients SET clinic = 1 WHERE id = 1")
	laptop.Download(server)
	assert.Empty(t, laptop.Run(listOrphans))
	laptop.Sync(server)
}

func TestOutsideReferenceThatTheTailOnlyKeepsIsNoConflict(t *testing.T) {
	server, laptop := newClinic(t)
	server.Run("ALTER TABLE visits ADD donor INT, ADD FOREIGN KEY (donor) REFERENCES patients (id);\nUPDATE visits SET donor = 2")
	laptop.Sync(server)
	laptop.Run("UPDATE visits SET patient = 1, drug = 1, note = 'saved', donor = 2;\nDELETE FROM visits")
	laptop.Run("CALL mesh_revert('" + laptop.Run(getLastCommit)[0] + "')")
	assert.Equal(t, []string{"saved|2"}, laptop.Run("SELECT note, donor FROM visits"))
	assert.Empty(t, laptop.Run(listOrphans))
	laptop.Sync(server)
}

func TestRowThatOnlyTheTailShowsIsOutsideUntilTheUpload(t *testing.T) {
	const countChildren = "SELECT (SELECT COUNT(*) FROM visits) + (SELECT COUNT(*) FROM allergies)"
	for name, test := range map[string]struct{ synced, unsent, expectedCount string }{
		"replaced row":      {"REPLACE INTO visits VALUES (10, 1, 1, 'cough')", "UPDATE visits SET patient = 3", "1"},
		"reverted deletion": {"SELECT 1", "UPDATE visits SET patient = 3;\nDELETE FROM visits;\nCALL mesh_revert('%s')", "1"},
		"key update":        {"SELECT 1", "UPDATE allergies SET patient = 3", "1"},
		"second move":       {"UPDATE allergies SET name = 'nuts'", "UPDATE allergies SET patient = 3", "1"},
		"other key column":  {"SELECT 1", "UPDATE allergies SET name = 'nuts'", "0"},
		"move and return":   {"SELECT 1", "UPDATE visits SET patient = 3;\nUPDATE visits SET patient = 1", "0"},
	} {
		server, laptop := newClinic(t)
		laptop.Run("INSERT INTO patients VALUES (3, 1, NULL, 'Ben');\n" + test.synced)
		laptop.Sync(server)
		for statement := range strings.SplitSeq(test.unsent, ";\n") {
			laptop.Run(strings.Replace(statement, "%s", append(laptop.Run(getLastCommit), "")[0], 1))
		}
		server.Run("UPDATE patients SET clinic = 2 WHERE id = 1")
		laptop.Download(server)
		laptop.GetDigest() // verifies the store
		assert.Equal(t, []string{"0"}, laptop.Run(countChildren), name)
		assert.False(t, laptop.Sync(server).IsWhole, name)
		assert.Equal(t, []string{test.expectedCount}, laptop.Run(countChildren), name)
	}
}

func TestRowThatTheBaseShowsStaysShownUnderATailThatRewritesItsPresence(t *testing.T) {
	server, laptop := newClinic(t)
	laptop.Run("DELETE FROM visits")
	laptop.Run("CALL mesh_revert('" + laptop.Run(getLastCommit)[0] + "')")
	for _, test := range []struct{ clinic, expectedCount string }{{"2", "0"}, {"1", "1"}} {
		server.Run("UPDATE patients SET clinic = " + test.clinic + " WHERE id = 1")
		laptop.Download(server)
		assert.Equal(t, []string{test.expectedCount}, laptop.Run("SELECT COUNT(*) FROM visits"), test.clinic)
	}
	laptop.Sync(server)
}

func TestRevertedDeletionReturnsNoEvictedRow(t *testing.T) {
	server, author := newClinic(t)
	author.Run("DELETE FROM patients")
	author.Run("CALL mesh_revert('" + author.Run(getLastCommit)[0] + "')")
	server.Run("UPDATE patients SET clinic = 2 WHERE id = 1;\nDELETE FROM patients WHERE id = 1")
	colleague := scopetest.NewLaptop(server, "colleague", "north")
	require.NoError(t, author.Upload(colleague))
	assert.Empty(t, colleague.Run(listNotes))
	colleague.Sync(server)
}

func TestKeptOrphanLeavesItsConflictBeforeTheNextSync(t *testing.T) {
	server, laptop := newClinic(t)
	laptop.Run(insertVisit)
	server.Run("DELETE FROM patients WHERE id = 1;\nINSERT INTO patients VALUES (1, 1, 'S3', 'Eve')")
	laptop.Sync(server)
	other := scopetest.NewLaptop(server, "second", "south")
	other.Run("UPDATE patients SET chart = 'S3'") // the parent gets the verdict of a unique conflict
	other.Sync(server)
	laptop.Sync(server)
	laptop.Run("CALL mesh_resolve('" + laptop.Run("SELECT id FROM mesh_conflicts WHERE kind = 'foreign_key'")[0] + "', 'keep')")
	assert.Empty(t, laptop.Run(listOrphans))
	laptop.Sync(server)
}

func TestUnsentChildIsListedUnderAnotherInsertOfItsParent(t *testing.T) {
	for _, restarts := range []bool{false, true} { // a reference to an insert of its own epoch stores no tag
		server, laptop := newClinic(t)
		laptop.Run("INSERT INTO patients VALUES (3, 1, NULL, 'Ben');\nUPDATE patients SET clinic = 2 WHERE id = 3")
		server.Run("INSERT INTO patients VALUES (3, 1, NULL, 'Cem')")
		require.NoError(t, laptop.Upload(server))
		if restarts {
			laptop.CutPower()
		}
		laptop.Run("INSERT INTO visits VALUES (30, 3, 1, 'of Ben')")
		laptop.Download(server)
		require.Equal(t, []string{"Cem"}, laptop.Run("SELECT name FROM patients WHERE id = 3"))
		assert.Equal(t, []string{"visits"}, laptop.Run(listOrphans), "restarts=%v", restarts)
		laptop.GetDigest()
		laptop.Sync(server)
	}
}

func TestDownloadedChildIsListedIfTheTailHasRemovedItsParent(t *testing.T) {
	for _, removal := range []string{"DELETE FROM patients WHERE id = 7", "UPDATE drugs SET id = 3 WHERE id = 2"} {
		server, laptop := newClinic(t)
		server.Run("UPDATE patients SET id = 7 WHERE id = 1;\nINSERT INTO drugs VALUES (2, 'iron')")
		laptop.Sync(server)
		laptop.Run(removal)
		server.Run("INSERT INTO visits VALUES (11, 7, 2, 'new')")
		laptop.Download(server)
		assert.Equal(t, []string{"visits"}, laptop.Run(listOrphans), removal)
		laptop.GetDigest()
		laptop.Sync(server)
	}
}

func TestDeletionOfEvictedRowNeedsNoWholeCopy(t *testing.T) {
	for _, eviction := range []string{
		"DELETE FROM visits", "UPDATE patients SET clinic = 2 WHERE id = 1", "UPDATE visits SET patient = 2", "DELETE FROM visits;\nDELETE FROM patients WHERE id = 1",
	} {
		t.Run(eviction, func(t *testing.T) {
			server, laptop := newClinic(t)
			laptop.Run("DELETE FROM visits")
			server.Run(eviction)
			laptop.Download(server)
			require.NoError(t, laptop.Upload(server))
			download, err := server.Export(laptop.NewRequest())
			require.NoError(t, err)
			_, err = laptop.Install(download)
			require.NoError(t, err)
			laptop.Sync(server)
		})
	}
}
