package e2e

import (
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"
)

func TestConsoleSearchesHistoryAndReverts(t *testing.T) {
	clinic := newCluster(t).initNode("clinic").start()
	clinic.runSQL(patientSchema + `; INSERT INTO prescriptions VALUES (1, 2, 'metformin');
		SET mesh_message = 'Merge two patients'; BEGIN; UPDATE prescriptions SET patient_id = 1;
		UPDATE patients SET label = 'Patient 1 and 2' WHERE id = 1; DELETE FROM patients WHERE id = 2; COMMIT;
		SET mesh_message = ''; INSERT INTO prescriptions VALUES (2, 1, 'salbutamol');` +
		strings.Repeat("UPDATE patients SET phone = COALESCE(phone, 0) + 1 WHERE id = 3;", 60))
	b := clinic.openConsoleAsRoot()
	b.openSection("History")
	b.requireCount(".commit-row", 50)
	b.clickElement(".pagination a", "Older")
	b.requireCount(".commit-row", int(clinic.getStatus().CommitCount)-50)

	for _, search := range []struct {
		query         string
		expectedCount int
	}{
		{"author=nobody", 0}, {"node=clinic&table=patients&row_key=2", 2}, {"until=2000-01-01T00:00", 0}, {"since=2000-01-01T00:00&message=MERGE", 1},
	} {
		pollPage[string](b, "(query) => location.hash = '#/history?' + query", search.query)
		b.requireCount(".commit-row", search.expectedCount)
	}
	b.clickElement("a", "Clear")
	b.requireCount(".commit-row", 50)
	b.typeText("row_key", "2\n")
	b.requireText("[role=alert]", "A row key needs a table")
	b.selectOption("table", "patients")
	b.requireCount(".commit-row", 2)

	b.clickElement(".commit-row a", "Merge two patients")
	b.requireText("table", "prescriptions #1 Changed patient_id 2 → 1", "patients #2 Deleted")
	b.clickElement("button", "Revert")
	b.requireText("dialog", "Restores 1 row of patients patients #2 (Patient 2)", "Updates 1 row of patients", "Updates 1 row of prescriptions")
	b.saveScreenshot("revert")
	require.Equal(t, "2", clinic.runSQL("SELECT COUNT(*) FROM patients"), "the preview must not commit")
	b.confirmDialog("1 newer row to review", "prescriptions #2 (salbutamol) refers to patients #1")
	b.requireText("main", "This commit has been reverted.", "prescriptions #2 (salbutamol) refers to patients #1")
	require.Equal(t, "1|2; 2|1", clinic.runSQL("SELECT id, patient_id FROM prescriptions ORDER BY id"))
}

func TestConsoleEditsAndMergesABranch(t *testing.T) {
	clinic := newCluster(t).initNode("clinic").start()
	clinic.runSQL(patientSchema)
	b := clinic.openConsoleAsRoot()
	b.openSection("Branches")
	b.clickElement("button", "New branch")
	b.typeText("name", "not a name")
	b.clickElement("dialog button", "Create")
	b.requireText("dialog [role=alert]", "not a name")
	b.typeText("name", "cleanup")
	b.confirmDialog()

	b.clickElement("a", "Query or edit it")
	b.runQuery("UPDATE patients SET phone = '555-0000'; SELECT * FROM patients")
	b.requireText("main", "SQL on branch cleanup", "Done: 3 rows affected.", "Patient 3 555-0000")
	b.saveScreenshot("query")
	b.selectOption("branch", "")
	b.requireText("main", "SQL on main")
	b.runQuery("UPDATE patients SET phone = '555-1111' WHERE id = 1")
	b.confirmDialog("Run this on main?")
	b.requireText("main", "Done: 1 row affected.")
	b.runQuery("SELECT missing FROM patients")
	b.requireText("[role=alert]", "missing")
	b.openSection("Sync")
	b.requireText("main", "Unmerged branches are saved only on this node")

	b.clickElement("li a", "cleanup")
	b.requireText("main", "3 changed rows", "phone 555-0101 → 555-0000")
	b.saveScreenshot("branch")
	b.clickElement("button", "Delete")
	b.requireText("dialog", "3 changed rows will be lost.")
	b.clickElement("dialog button", "Cancel")
	b.clickElement("button", "Merge into main")
	b.confirmDialog("Updates 2 rows of patients", "Opens 1 conflict.")
	b.requireText("main", "Nothing to merge")
	require.Equal(t, "555-1111; 555-0000; 555-0000", clinic.runSQL("SELECT phone FROM patients ORDER BY id"))

	b.clickElement("button", "Refresh")
	b.confirmDialog("Refresh cleanup from main?")
	b.clickElement("a", "Browse its tables")
	b.clickElement("td a", "patients")
	b.requireText("main", "3 rows on branch cleanup", "555-1111")
	b.saveScreenshot("table")
	b.openSection("Branches")
	b.clickElement("td a", "cleanup")
	b.clickElement("button", "Delete")
	b.confirmDialog("The branch has no unmerged changes.")
	b.requireText("main", "No branches")
}

func TestConsoleNamesACommitsTables(t *testing.T) {
	clinic := newCluster(t).initNode("clinic").start()
	clinic.runSQL(patientSchema + "; DELETE FROM patients WHERE id = 3")
	b := clinic.openConsoleAsRoot()
	b.openSection("History")
	b.requireText("main", "Deletion of 1 row from patients", "Addition of 3 rows to patients")
	clinic.runSQL("BEGIN; UPDATE patients SET phone = '1'; INSERT INTO prescriptions VALUES (1, 1, 'insulin'); COMMIT")
	b.requireText(".stale-notice", "newer commits")
	b.openSection("History")
	b.clickElement(".commit-row a", "Edit of 2 rows")
	b.requireText("h1", "Edit of 2 rows in patients; addition of 1 row to prescriptions")

	clinic.runSQL("REPLACE INTO patients VALUES (2, 'Patient 4', NULL), (3, 'Patient 5', NULL)")
	b.openSection("History")
	b.clickElement(".commit-row a", "Deletion of 1 row from patients; addition of 2 rows to patients")
	b.requireText("table", "patients #2 Replaced", "Patient 2 → Patient 4", "patients #3 Added")
}

func TestConsoleKeepsARevertsConflictsAndReviewList(t *testing.T) {
	clinic, laptop := startDisconnectedPair(t, patientSchema+`; INSERT INTO prescriptions VALUES (1, 2, 'metformin');
		SET mesh_message = 'Merge two patients'; BEGIN; UPDATE prescriptions SET patient_id = 1, drug = 'insulin';
		DELETE FROM patients WHERE id = 2; COMMIT; SET mesh_message = ''; UPDATE prescriptions SET drug = 'gliclazide'`)
	laptop.runSQL("INSERT INTO prescriptions VALUES (2, 1, 'salbutamol')")
	b := clinic.openConsoleAsRoot()
	b.openSection("History")
	b.clickElement(".commit-row a", "Merge two patients")
	b.clickElement("button", "Revert")
	b.confirmDialog("Opens 1 conflict.")
	b.requireText("main", "This commit has been reverted.")
	laptop.syncWith(clinic)
	const expectedEntry = "prescriptions #2 (salbutamol) refers to patients #1 (Patient 1)"
	b.requireText(".review", expectedEntry)
	b.runActions(chromedp.Reload())
	b.requireText(".review", expectedEntry)
	b.saveScreenshot("review")
	b.clickElement("a", "Its revert’s conflicts (1)")
	b.requireText(".conflict", "gliclazide", "metformin")
	b.clickElement(".conflict a", "Revert “Merge two patients”")
	b.requireText("main", "Its conflicts (1)", expectedEntry)
}

func TestConsoleMergesOnlyWhatItPreviewed(t *testing.T) {
	clinic := newCluster(t).initNode("clinic").start()
	clinic.runSQL(patientSchema + "; INSERT INTO prescriptions VALUES (1, 1, 'insulin'), (2, 1, NULL); CALL mesh_branch('trial')")
	clinic.runSQL("DROP TABLE prescriptions", "--branch", "trial")
	b := clinic.openConsoleAsRoot()
	b.openSection("Branches")
	b.clickElement("td a", "trial")
	b.clickElement("button", "Delete")
	b.requireText("dialog", "1 schema change will be lost.")
	clinic.runSQL("UPDATE patients SET phone = '1' WHERE id = 1", "--branch", "trial")
	b.clickElement("dialog button", "Delete the branch")
	b.requireText("dialog [role=alert]", "so it was not deleted")
	b.clickElement("dialog button", "Cancel")
	b.requireText("main", "1 changed row and 1 schema change") // the stale view reloads, and takes no click meanwhile

	b.clickElement("button", "Merge into main")
	b.requireText("dialog", "DROP TABLE", "Deletes 2 rows of prescriptions", "prescriptions #1 (insulin)")
	b.saveScreenshot("merge")
	clinic.runSQL("DELETE FROM patients WHERE id = 3", "--branch", "trial")
	b.clickElement("dialog .destructive", "Delete 2 rows and merge")
	b.clickElement("dialog button", "Preview again")
	require.Equal(t, "6", clinic.runSQL("SELECT COUNT(*) FROM patients, prescriptions"))
	b.confirmDialog("patients #3 (Patient 3)", "Delete 3 rows and merge")
	require.Equal(t, "patients", clinic.runSQL("SHOW TABLES"))
}
