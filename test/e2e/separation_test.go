package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
)

const selectDrugsByPatient = "SELECT name, drug FROM patients JOIN prescriptions ON patient = patients.id ORDER BY name, drug"

// startCollidingPatients returns nodes that have given the number 7 to different patients. Only the clinic has both.
func startCollidingPatients(t *testing.T) (clinic, laptop testNode, conflictID, laptopInsert string) {
	clinic, laptop = startDisconnectedPair(t, `CREATE TABLE patients (id INT AUTO_INCREMENT PRIMARY KEY, name TEXT);
		CREATE TABLE prescriptions (id INT PRIMARY KEY, patient INT, drug TEXT, FOREIGN KEY (patient) REFERENCES patients (id))`)
	laptopInsert = laptop.commitSQL("INSERT INTO patients VALUES (7, 'Bob')")
	laptop.runSQL("INSERT INTO prescriptions VALUES (2, 7, 'insulin')")
	clinic.runSQL("INSERT INTO patients VALUES (7, 'Ann'); INSERT INTO prescriptions VALUES (1, 7, 'aspirin')")
	courier := clinic.joinNode("courier", clinic).start()
	laptop.stop()
	offline := laptop.copyNode("offline", laptop)
	courier.syncWith(laptop.start())
	courier.syncWith(clinic)
	laptop.stop()
	return clinic, offline, clinic.runSQL("SELECT id FROM mesh_conflicts WHERE kind = 'update'"), laptopInsert
}

func TestSeparateGivesEachPatientTheOwnChildren(t *testing.T) {
	t.Parallel()
	for name, separate := range map[string]func(clinic testNode, id, version string){
		"SQL": func(clinic testNode, id, version string) {
			clinic.runSQL("CALL mesh_resolve('" + id + "', 'separate', '" + version + "', '[20]')")
			require.Equal(clinic.t, "Bob", clinic.runSQL("SELECT name FROM patients WHERE id = 20"))
		},
		"HTTP with a generated key": func(clinic testNode, id, version string) {
			path, body := "/conflicts/"+id+"/resolve", `{"action": "separate", "version": "`+version+`"`
			clinic.requireResponse(409, "POST", path, body+`, "key": [7]}`)
			clinic.requireResponse(400, "POST", path, body+`, "key": [20, 21]}`)
			clinic.requireResponse(200, "POST", path, body+"}", "commit", "key")
		},
		"command": func(clinic testNode, id, version string) {
			clinic.requireFailure("belong to only one of those inserts", "resolve", "--kind", "update", "keep")
			require.Contains(clinic.t, clinic.runCommand("resolve", id, "separate", version, "20"), "has the key [20]")
			require.Contains(clinic.t, clinic.runCommand("history", "patients", "20"), "Bob")
		},
	} {
		t.Run(name, func(t *testing.T) {
			clinic, _, id, version := startCollidingPatients(t)
			separate(clinic, id, version)
			require.Equal(t, "Ann|aspirin; Bob|insulin", clinic.runSQL(selectDrugsByPatient))
			require.Equal(t, "0", clinic.runSQL("SELECT COUNT(*) FROM mesh_conflicts"))
			clinic.runCommand("gc", "--older-than", "0s")
			clinic.requireConverged(clinic, clinic.joinNode("new", clinic).start())
		})
	}
}

func TestConsoleSeparatesPatientsAndMovesLateWrites(t *testing.T) {
	clinic, offline, _, _ := startCollidingPatients(t)
	b := clinic.openConsoleAsRoot()
	b.requireText("[data-kind=foreign_key]", "written for only one of them")
	b.requireText("[data-kind=update]", "were added separately", "With 1 row of prescriptions")
	b.saveScreenshot("collision")
	b.clickElement("[data-kind=update] .side:not(.shown) button", "Make it a separate row")
	b.typeText("key0", "20")
	b.clickElement("dialog [type=submit]", "Continue")
	b.confirmDialog("patients #20", "Closes 3 conflicts")
	require.Equal(t, "Ann|aspirin; Bob|insulin", clinic.runSQL(selectDrugsByPatient))

	offline.start().runSQL("UPDATE patients SET name = 'Robert'; INSERT INTO prescriptions VALUES (3, 7, 'statin')")
	offline.syncWith(clinic)
	b = clinic.openConsoleAsRoot()
	b.clickElement("[data-kind=update] button", "Move it to #20")
	b.confirmDialog("Closes 2 conflicts")
	require.Equal(t, "Ann|aspirin; Robert|insulin; Robert|statin", clinic.runSQL(selectDrugsByPatient))
}

func TestConsoleExchangesAndDeletesAHiddenDuplicate(t *testing.T) {
	clinic, laptop := startDisconnectedPair(t, "CREATE TABLE patients (id INT PRIMARY KEY, name TEXT); INSERT INTO patients VALUES (1, 'Ann'), (2, 'Bob')")
	clinic.runSQL("UPDATE patients SET id = 3 WHERE id = 1")
	laptop.runSQL("UPDATE patients SET id = 3 WHERE id = 2")
	laptop.syncWith(clinic)
	b := clinic.openConsoleAsRoot()
	b.requireText("[data-kind=unique]", "Two different rows", "Ann", "Bob")
	b.saveScreenshot("hidden-duplicate")
	b.clickElement("button", "Show the hidden row instead")
	b.confirmDialog()
	b.requireText("[data-kind=unique] .shown", "Ann")
	b.clickElement("button", "Delete the hidden row")
	b.confirmDialog()
	b.requireText("main", "No open conflicts")
	require.Equal(t, "3|Ann", clinic.runSQL("SELECT * FROM patients"))
}

func TestBulkResolutionsJoinNoUnshownCollisionInSteps(t *testing.T) {
	clinic, laptop := startDisconnectedPair(t, "CREATE TABLE patients (id INT PRIMARY KEY, name TEXT); "+
		"CREATE TABLE visits (id INT PRIMARY KEY, patient INT, FOREIGN KEY (patient) REFERENCES patients (id))")
	clinic.runSQL("INSERT INTO patients VALUES (7, 'Ann'); INSERT INTO visits VALUES (1, 7)")
	laptop.runSQL("INSERT INTO patients VALUES (7, 'Bob')")
	laptop.syncWith(clinic)
	clinic.requireFailure("resolve the parent's conflict first", "resolve", "--kind", "foreign_key", "keep")

	clinic.runCommand("conflicts", "--kind", "foreign_key")
	clinic.runCommand("resolve", "--kind", "foreign_key", "keep")
	clinic.requireFailure("belong to only one of those inserts", "resolve", "--kind", "update", "keep")
	require.Equal(t, "1", clinic.runSQL("SELECT COUNT(*) FROM mesh_conflicts"))
}
