package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const stockSchema = "CREATE TABLE stock (id INT PRIMARY KEY, amount TEXT); INSERT INTO stock" + numberedRows + "SELECT n, '' FROM numbers WHERE n <= 30"

func (b browser) selectAllConflicts(conflictCount int) {
	b.t.Helper()
	b.clickElement(".selection-toolbar label", "Select this page")
	b.clickElement("button", fmt.Sprint("Select all ", conflictCount))
}

func TestConsoleLeavesOpenACollisionThatItDidNotShow(t *testing.T) {
	t.Parallel()
	for name, childTable := range map[string]string{"child on the first page": "allergies", "child on the last page": "visits", "no child": ""} {
		t.Run(name, func(t *testing.T) {
			clinic, laptop := startDisconnectedPair(t, stockSchema)
			openCount := 1
			for _, writer := range []testNode{clinic, laptop} {
				writer.runSQL(fmt.Sprintf("UPDATE stock SET amount = '%s'; INSERT INTO stock VALUES (77, '%[1]s')", writer.Name))
			}
			if childTable != "" {
				openCount++
				clinic.runSQL(fmt.Sprintf("CREATE TABLE %s (id INT PRIMARY KEY, item INT, FOREIGN KEY (item) REFERENCES stock (id)); INSERT INTO %[1]s VALUES (1, 77)", childTable))
			}
			if laptop.syncWith(clinic); childTable != "" {
				clinic.requireFailure("belong to only one of those inserts", "resolve", "--kind", "update", "--dry-run", "keep")
			}
			b := clinic.openConsoleAsRoot()
			colleague := clinic.openConsoleAsRoot()
			colleague.clickElement(".pagination a", "Next")
			colleague.requireText(".conflict[data-kind=update]", "stock #77")
			b.selectAllConflicts(30 + openCount)
			b.clickElement("button", "Keep what is shown")
			b.confirmDialog("Closes 30 conflicts", fmt.Sprintf("Leaves %d conflict", openCount), "stock #77")
			require.Equal(t, fmt.Sprint(openCount), clinic.runSQL("SELECT COUNT(*) FROM mesh_conflicts"))
		})
	}
}

func TestConsoleDoesNotTakeAColleaguesListingForItsOwn(t *testing.T) {
	group := startDisconnectedNodes(t, stockSchema, "clinic", "laptop", "tablet")
	clinic, tablet := group[0], group[2]
	tablet.runSQL("UPDATE stock SET amount = 'unseen' WHERE id = 25")
	for _, writer := range group[:2] {
		writer.runSQL("UPDATE stock SET amount = '" + writer.Name + "'")
	}
	group[:2].syncAll()
	b := clinic.openConsoleAsRoot()
	b.selectAllConflicts(30)
	tablet.syncWith(clinic)
	colleague := clinic.openConsoleAsRoot()
	colleague.clickElement(".pagination a", "Next")
	colleague.requireText(".conflict", "unseen")
	clinic.runCommand("conflicts")
	b.clickElement("button", "Keep what is shown")
	b.confirmDialog("Closes 29 conflicts", "Leaves 1 conflict open", "stock #25")
	b.requireText(".conflict", "stock #25", "unseen")
}

func TestConsoleLeavesOpenAConflictThatReplacedACountedOne(t *testing.T) {
	clinic, laptop := startDisconnectedPair(t, stockSchema)
	clinic.runSQL("UPDATE stock SET amount = 'clinic'")
	laptop.runSQL("UPDATE stock SET amount = 'laptop' WHERE id < 29")
	laptop.syncWith(clinic)
	b := clinic.openConsoleAsRoot()
	b.selectAllConflicts(28)
	clinic.runCommand("resolve", clinic.findConflict("row_key = JSON_ARRAY(28)"), "keep")
	laptop.runSQL("UPDATE stock SET amount = 'unseen' WHERE id = 30")
	clinic.runSQL("UPDATE stock SET amount = 'later' WHERE id = 30")
	laptop.syncWith(clinic)
	b.clickElement("button", "Keep what is shown")
	b.confirmDialog("Closes 27 conflicts", "Leaves 1 conflict open", "stock #30")
	b.requireText(".conflict", "stock #30", "unseen")
}

func TestConsoleResolvesAReopenedConflictLikeAnyCountedOne(t *testing.T) {
	t.Parallel()
	for name, hasLaterVersion := range map[string]bool{"unchanged": false, "later version": true} {
		t.Run(name, func(t *testing.T) {
			group := startDisconnectedNodes(t, stockSchema, "clinic", "laptop", "tablet")
			clinic, tablet := group[0], group[2]
			editConcurrently := func(suffix, condition string) {
				for _, writer := range group[:2] {
					writer.runSQL("UPDATE stock SET amount = '" + writer.Name + suffix + "' WHERE " + condition)
				}
				group[:2].syncAll()
			}
			editConcurrently(" 1", "id = 30")
			b := clinic.openConsoleAsRoot()
			b.clickElement("button", "Keep this value")
			b.confirmDialog()
			b.requireText("main", "No open conflicts")
			b.openSection("Tables")
			group.syncAll()
			tablet.runSQL("UPDATE stock SET amount = 'unseen' WHERE id = 30")
			editConcurrently(" 2", "TRUE")
			b.openSection("Conflicts")
			b.selectAllConflicts(30)
			expectedText := "Closes 30 conflicts"
			if hasLaterVersion {
				tablet.syncWith(clinic)
				expectedText = "Leaves 1 conflict open"
			}
			b.clickElement("button", "Keep what is shown")
			b.confirmDialog(expectedText)
			require.Equal(t, hasLaterVersion, strings.Contains(clinic.runSQL("SELECT detail FROM mesh_conflicts"), "unseen"))
		})
	}
}

func TestABulkDeletionSparesTheUnshownChildOfACollision(t *testing.T) {
	clinic, laptop := startDisconnectedPair(t, `CREATE TABLE patients (id INT PRIMARY KEY, name TEXT); INSERT INTO patients VALUES (2, 'Bo');
		CREATE TABLE prescriptions (id INT PRIMARY KEY, patient INT, drug TEXT, FOREIGN KEY (patient) REFERENCES patients (id))`)
	clinic.runSQL("INSERT INTO patients (id, name) VALUES (77, 'Eve'); DELETE FROM patients WHERE id = 2")
	laptop.runSQL("INSERT INTO patients (id, name) VALUES (77, 'Dana'); INSERT INTO prescriptions VALUES (7, 77, 'insulin'), (8, 2, 'orphan')")
	laptop.syncWith(clinic)
	const query = "SELECT id FROM prescriptions WHERE id IN (7, 8) ORDER BY id"
	clinic.requireFailure("resolve the parent's conflict first", "resolve", "--kind", "foreign_key", "delete")
	require.Equal(t, "7; 8", clinic.runSQL(query))
	clinic.runCommand("resolve", "--kind", "foreign_key", "--skip-changed", "delete")
	require.Equal(t, "7", clinic.runSQL(query))
	clinic.runCommand("conflicts")
	clinic.runCommand("resolve", "--kind", "foreign_key", "delete")
	require.Empty(t, clinic.runSQL(query))
}

func TestConsoleShowsTheCombinationOfLazyTexts(t *testing.T) {
	clinic, laptop := startDisconnectedPair(t, `CREATE TABLE notes (id INT PRIMARY KEY, body LONGTEXT); CALL mesh_set_policy('notes', 'body', 'lazy');
		INSERT INTO notes VALUES (1, CONCAT(REPEAT('history ', 9000), '\na\nb\nc'))`)
	laptop.runSQL(`UPDATE notes SET body = CONCAT(REPEAT('history ', 9000), '\nallergic\nb\nc')`)
	clinic.runSQL(`UPDATE notes SET body = CONCAT(REPEAT('history ', 9000), '\na\nb\ndischarged')`)
	laptop.stop()
	laptop.start(clinic).syncWith(clinic)
	require.Contains(t, clinic.runSQL("SELECT detail FROM mesh_conflicts"), "<lazy text")
	b := laptop.openConsoleAsRoot()
	b.clickElement("button", "Combine the edits")
	b.requireText("dialog ins", "allergic b discharged")
}

func TestConsoleDialogShowsEveryVersionThatItDiscards(t *testing.T) {
	group := startDisconnectedNodes(t, stockSchema, "n1", "n2", "n3", "n4", "n5", "n6", "n7")
	for _, writer := range group {
		writer.runSQL("UPDATE stock SET amount = 'of " + writer.Name + "' WHERE id = 1")
	}
	for _, writer := range group[1:] {
		writer.syncWith(group[0])
	}
	shown := group[0].runSQL("SELECT amount FROM stock WHERE id = 1")
	b := group[0].openConsoleAsRoot()
	b.requireCount(".side", 6)
	b.clickElement("button", "Keep this value")
	b.requireCount("dialog .discarded-values dd", 6)
	for _, writer := range group {
		if amount := "of " + writer.Name; amount != shown {
			b.requireText("dialog .discarded-values", amount)
		}
	}
}

func TestConsoleDialogShowsLongValuesInFull(t *testing.T) {
	prefix := strings.Repeat("History of the patient. ", 12)
	clinic, laptop := startDisconnectedPair(t, "CREATE TABLE notes (id INT PRIMARY KEY, body TEXT); INSERT INTO notes VALUES (1, '"+prefix+`\na\nb\nc')`)
	laptop.runSQL("UPDATE notes SET body = '" + prefix + `\nallergic\nb\nc'`)
	clinic.runSQL("UPDATE notes SET body = '" + prefix + `\na\nb\ndischarged'`)
	laptop.syncWith(clinic)
	b := clinic.openConsoleAsRoot()
	b.clickElement("button", "Use this value")
	b.requireText("dialog", "allergic", "discharged")
	b.requireCount("dialog .discarded-values details[open]", 1)
	b.clickElement("dialog button", "Cancel")
	b.clickElement("button", "Combine the edits")
	b.requireText("dialog ins", "allergic b discharged")
}

func TestConsoleDiscardsNoPhotoThatItCannotShow(t *testing.T) {
	c, east, west := newValueCluster(t)
	west.stop()
	laptop := c.joinWithFlags("laptop", east)
	east.stop()
	laptop.start().setVisitNote(10, encodeImage(t, 100, 30))
	laptop.stop()
	east.start().setVisitNote(10, encodeImage(t, 100, 40))
	east.stop()
	laptop.start(east.startServer()).runCommand("sync", east.SyncAddress)
	east.stop()

	b := laptop.openConsoleAsRoot()
	b.clickElement("button", "Use this value")
	b.requireText("dialog [role=alert]", "A value of note in visits #10 cannot be shown")
	b.requireCount("dialog [type=submit]:disabled", 1)
	b.clickElement("dialog button", "Cancel")
	b.openTable("visits")
	b.typeText("search", "10\n")
	b.requireText("main", "Not searched: note", "Matches 1–")
}
