package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// openDeletedPatient returns the conflicts of a patient who was deleted while a laptop edited her and prescribed for her.
func openDeletedPatient(t *testing.T) (testNode, browser) {
	clinic, laptop := startDisconnectedPair(t, patientSchema)
	clinic.runSQL("DELETE FROM patients WHERE id = 1")
	laptop.runSQL("UPDATE patients SET phone = '1' WHERE id = 1; INSERT INTO prescriptions VALUES (7, 1, 'insulin')")
	laptop.syncWith(clinic)
	return clinic, clinic.openConsoleAsRoot()
}

func TestConsoleNamesAParentThatWasLeftDeleted(t *testing.T) {
	clinic, b := openDeletedPatient(t)
	b.clickElement("button", "Leave it deleted")
	b.confirmDialog()
	b.requireCount(".conflict", 1)
	b.requireText(".conflict", "Restore patients #1 (Patient 1)")
	b.clickElement(".conflict a", "patients #1")
	b.requireText("h1", "patients #1 (Patient 1)")
	b.requireText(".timeline-entry", "Left deleted", "phone discarded 1")
	b.saveScreenshot("left-deleted")
	clinic.revertCommit(clinic.runSQL("SELECT id FROM mesh_commits WHERE kind = 'resolution'"))
	b.requireCount(".timeline-entry", 5)
	b.requireText("h1", "patients #1 (Patient 1)")
}

func TestConsoleRestoresAParentWithItsEdit(t *testing.T) {
	clinic, b := openDeletedPatient(t)
	b.clickElement("button", "Restore patients #1")
	b.confirmDialog("Closes 2 conflicts")
	b.requireText("main", "No open conflicts")
	require.Equal(t, "1", clinic.runSQL("SELECT phone FROM patients WHERE id = 1"))
	b.clickElement("a", "View the commit")
	b.requireText("tr", "patients #1 Restored", "phone 1")
	b.requireText("tr", "prescriptions #7 Kept")
}

func TestConsoleRestoresAncestorsWithEditsAndExplainsASibling(t *testing.T) {
	clinic, laptop := startDisconnectedPair(t, `CREATE TABLE patients (id INT PRIMARY KEY, mrn INT UNIQUE, allergy TEXT);
		CREATE TABLE visits (id INT PRIMARY KEY, mrn INT, note TEXT, FOREIGN KEY (mrn) REFERENCES patients (mrn) ON DELETE CASCADE);
		CREATE TABLE doses (id INT PRIMARY KEY, visit INT, FOREIGN KEY (visit) REFERENCES visits (id) ON DELETE CASCADE);
		INSERT INTO patients VALUES (1, 9, NULL); INSERT INTO visits VALUES (1, 9, 'old'), (2, 9, 'old')`)
	clinic.runSQL("DELETE FROM patients")
	laptop.runSQL("UPDATE patients SET allergy = 'latex'; UPDATE visits SET note = 'new'; INSERT INTO doses VALUES (1, 1)")
	laptop.syncWith(clinic)
	b := clinic.openConsoleAsRoot()
	b.clickElement("button", "Restore visits #1")
	b.confirmDialog("Opens 1 conflict", "stays hidden until somebody chooses it")
	require.Equal(t, "latex|new; latex|old", clinic.runSQL("SELECT allergy, note FROM patients JOIN visits USING (mrn) ORDER BY visits.id"))
	b.requireText(".conflict", "visits #2", "restored with its note from before the deletion")
	b.saveScreenshot("restored-sibling")
}

func TestConsoleListsWhatAResolutionDiscarded(t *testing.T) {
	clinic, laptop := startDisconnectedPair(t, patientSchema)
	colleague := clinic.joinNode("colleague", clinic).start()
	for _, writer := range []testNode{clinic, laptop, colleague} {
		writer.runSQL("UPDATE patients SET phone = '" + writer.Name + "' WHERE id = 1")
	}
	laptop.syncWith(clinic)
	colleague.syncWith(clinic)
	b := clinic.openConsoleAsRoot()
	b.clickElement("button", "Keep this value")
	b.confirmDialog()
	b.clickElement("a", "View the commit")
	b.requireText("tr", "patients #1 Kept phone colleague discarded laptop discarded clinic")
	b.saveScreenshot("kept")
	require.Contains(t, clinic.runCommand("history", "patients", "1"), `"colleague" (discarded "laptop") (discarded "clinic")`)

	revert := clinic.commitSQL("DELETE FROM patients WHERE id = 2; CALL mesh_revert(mesh_last_commit())")
	require.Contains(t, clinic.runCommand("show", revert), "insert (restored) patients")
}
