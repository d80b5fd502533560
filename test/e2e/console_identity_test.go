package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// These tests give one key to several patients.

const identitySchema = `CREATE TABLE patients (id INT PRIMARY KEY, name TEXT, born TEXT, phone TEXT);
	CREATE TABLE prescriptions (id INT PRIMARY KEY, patient_id INT, drug TEXT, FOREIGN KEY (patient_id) REFERENCES patients (id));
	INSERT INTO patients` + numberedRows + "SELECT n, CONCAT('Patient ', n), '', '' FROM numbers WHERE n <= 30"

func TestConsoleLeavesOpenAnUnshownChildOfAReusedKey(t *testing.T) {
	t.Parallel()
	for name, reuse := range map[string]string{
		"insert": "INSERT INTO patients VALUES (25, 'Zoe', '', '')", "key update": "UPDATE patients SET id = 25 WHERE id = 26",
	} {
		t.Run(name, func(t *testing.T) {
			clinic, laptop := startDisconnectedPair(t, identitySchema+"; INSERT INTO prescriptions SELECT id, id, '' FROM patients WHERE id <= 20")
			laptop.runSQL("UPDATE prescriptions SET drug = 'laptop'; INSERT INTO prescriptions VALUES (99, 25, 'warfarin')")
			clinic.runSQL("UPDATE prescriptions SET drug = 'clinic'; DELETE FROM patients WHERE id = 25")
			clinic.runSQL(reuse)
			laptop.syncWith(clinic)
			b := clinic.openConsoleAsRoot()
			b.selectAllConflicts(21)
			b.clickElement("button", "Keep what is shown")
			b.confirmDialog("Closes 20 conflicts", "Leaves 1 conflict open", "prescriptions #99")
			require.Equal(t, "foreign_key", clinic.runSQL("SELECT kind FROM mesh_conflicts"))
		})
	}
}

func TestConsoleDecidesACollisionWholeOrNotAtAll(t *testing.T) {
	clinic, laptop := startDisconnectedPair(t, identitySchema)
	for _, writer := range []testNode{clinic, laptop} {
		writer.runSQL(fmt.Sprintf("UPDATE patients SET phone = '%s' WHERE id <= 18; INSERT INTO patients VALUES (7001, '%[1]s', '%[1]s', '%[1]s')", writer.Name))
	}
	laptop.syncWith(clinic)
	b := clinic.openConsoleAsRoot()
	b.requireText(".conflict", "patients #7001")
	b.clickElement(".selection-toolbar label", "Select this page")
	b.clickElement("button", "Keep what is shown")
	b.requireText("dialog .danger", "They can no longer be separated", "patients #7001")
	b.saveScreenshot("join")
	b.clickElement("dialog button", "Cancel")
	b.clickElement("button", "Select all 21")
	b.clickElement("button", "Keep what is shown")
	b.requireText("dialog", "Closes 18 conflicts", "Leaves 3 conflicts open")
	b.requireCount("dialog .danger", 0)
	b.confirmDialog()
	b.requireCount(".conflict", 3)
	b.requireText(".conflict:last-of-type", "Make it a separate row")
}

func (b browser) previewRevert(message string) {
	b.t.Helper()
	b.openSection("History")
	b.clickElement(".commit-row a", message)
	b.clickElement("button", "Revert")
}

func TestConsolePreviewNamesTheRowsOfAReusedKey(t *testing.T) {
	clinic := newCluster(t).initNode("clinic").start()
	clinic.runSQL(identitySchema + `; INSERT INTO patients VALUES (8001, 'Ann', '', ''), (8002, 'Anne', '', ''), (8011, 'Bob', '', ''), (8012, 'Rob', '', '');
		INSERT INTO prescriptions VALUES (1, 8002, 'warfarin')`)
	clinic.runSQL(`SET mesh_message = 'Join Bob'; BEGIN; DELETE FROM patients WHERE id = 8012; UPDATE patients SET phone = '5' WHERE id = 8011; COMMIT;
		SET mesh_message = 'Join Ann'; BEGIN; UPDATE prescriptions SET patient_id = 8001; DELETE FROM patients WHERE id = 8002; COMMIT`)
	clinic.runSQL("DELETE FROM patients WHERE id = 8011; INSERT INTO patients VALUES (8011, 'Yan', '', ''), (8002, 'Zoe', '', '')")
	b := clinic.openConsoleAsRoot()
	b.previewRevert("Join Bob")
	b.requireText("dialog", "patients #8011 (Bob): deleted and edited")
	b.clickElement("dialog button", "Cancel")
	b.previewRevert("Join Ann")
	b.requireText("dialog", "patients #8002 (Anne): it will be hidden, because patients #8002 (Zoe) has its key",
		"prescriptions #1 (warfarin): it will show under patients #8002 (Zoe)")
	b.saveScreenshot("preview")
}

func TestConsoleListsARevertsConflictInAKeyColumn(t *testing.T) {
	clinic := newCluster(t).initNode("clinic").start()
	clinic.runSQL(identitySchema + `; CREATE TABLE allergies (patient_id INT, allergen INT, PRIMARY KEY (patient_id, allergen), FOREIGN KEY (patient_id) REFERENCES patients (id));
		INSERT INTO allergies VALUES (2, 7)`)
	move := clinic.commitSQL("SET mesh_message = 'Move'; UPDATE allergies SET patient_id = 1")
	clinic.runSQL("DELETE FROM patients WHERE id = 2")
	clinic.runCommand("revert", move)
	b := clinic.openConsoleAsRoot()
	b.openSection("History")
	b.clickElement(".commit-row a", "Move")
	b.clickElement("main a", "Its revert’s conflicts")
	b.requireText(".conflict", "allergies #2, 7")
}

func TestConsoleShowsThePastOfTheRowAndNotOfItsKey(t *testing.T) {
	clinic := newCluster(t).initNode("clinic").start()
	clinic.runSQL(identitySchema + "; INSERT INTO prescriptions VALUES (1, 4, 'warfarin'), (2, 8, 'insulin')")
	b := clinic.openConsoleAsRoot()
	pastTime := time.Now()
	b.openTable("patients")
	clinic.runSQL(`SET mesh_message = 'Remove'; BEGIN; DELETE FROM prescriptions; DELETE FROM patients WHERE id IN (4, 8); COMMIT; SET mesh_message = '';
		INSERT INTO patients VALUES (4, 'Zoe', '', ''); UPDATE patients SET id = 8 WHERE id = 9;
		ALTER TABLE prescriptions RENAME COLUMN patient_id TO patient; RENAME TABLE prescriptions TO orders`)
	openPatient := func(key, title string) {
		b.openSection("History")
		b.typeText("search", "patients #"+key+"\n")
		b.clickElement(".row-matches a", title)
		b.requireText("h1", title)
	}

	openPatient("4", "patients #4 (Zoe)")
	b.requireCount(".timeline-entry .other-row", 2)
	b.showRecordAsOf(pastTime)
	b.requireText(".past-record", "did not show this row", "Its key then belonged to another row: patients #4 (Patient 4)")
	b.requireCount(".past-record tbody tr", 0)
	b.saveScreenshot("new")
	b.clickElement(".past-record a", "patients #4")
	b.requireText("h1", "Patient 4")
	b.showRecordAsOf(pastTime)
	b.requireText(".past-record", "4 Patient 4", "1 4 warfarin")
	b.saveScreenshot("former")

	openPatient("8", "patients #8 (Patient 9)")
	b.showRecordAsOf(pastTime)
	b.requireText(".past-record", "its earlier key #9", "9 Patient 9")
	b.requireCount(".past-record tbody tr", 1)
	b.clickElement(".other-rows a", "patients #8 (Patient 8)")
	b.requireText("main", "This row is deleted")
	b.showRecordAsOf(pastTime)
	b.requireText(".past-record", "8 Patient 8", "2 8 insulin")

	b.openSection("History")
	b.clickElement(".commit-row a", "Remove")
	b.clickElement("td a", "patients #8")
	b.requireText("h1", "Patient 8")
}
