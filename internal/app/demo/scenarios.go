package demo

import (
	"fmt"
	"net/http"

	"meshdb/internal/app/cluster"
	"meshdb/internal/history"
)

func (r *runner) runReturningLaptop() {
	r.printHeading("1. A laptop goes offline, and both sides keep working")
	r.restartNode(r.fieldLaptop)
	r.printLine("Different columns of one row:")
	r.commitEdit(r.fieldLaptop, "Record a new phone number", "UPDATE patients SET phone = '555-0199' WHERE id = 3")
	r.commitEdit(r.north, "Move to another ward", "UPDATE patients SET ward = 'West' WHERE id = 3")
	r.printLine("The same cell:")
	r.commitEdit(r.fieldLaptop, "Raise the dose", "UPDATE prescriptions SET dose_mg = 850 WHERE id = 8")
	r.commitEdit(r.south, "Lower the dose", "UPDATE prescriptions SET dose_mg = 250 WHERE id = 8")
	r.printLine("A new prescription for a patient whom a clinic deletes:")
	r.commitEdit(r.fieldLaptop, "Prescribe at a home visit", "INSERT INTO prescriptions VALUES (101, 17, 'amoxicillin', 500)")
	r.commitEdit(r.north, "Remove a patient who moved away", "DELETE FROM patients WHERE id = 17")
	r.checkQuery("the laptop is cut off and still has Patient 17", r.fieldLaptop, "SELECT label FROM patients WHERE id = 17", "Patient 17")

	r.printHeading("2. The laptop returns")
	// The laptop syncs only once, so north must already hold the edit of south.
	r.runStep(func() error { return cluster.WaitUntilConverged(r.ctx, r.north, r.south) })
	r.showCommand(r.fieldLaptop, "sync", "--peer", r.north.SyncAddress)
	r.checkConvergence()
	r.showCommand(r.south, "conflicts")
	r.checkQuery("edits to different columns merged", r.south, "SELECT phone, ward FROM patients WHERE id = 3", "555-0199,West")
	r.checkQuery("the two overlaps are conflicts", r.south,
		"SELECT kind, table_name FROM mesh_conflicts ORDER BY kind", "foreign_key,prescriptions; update,prescriptions")
	r.checkQuery("Patient 17 stays deleted, and the new prescription is not lost", r.south,
		"SELECT (SELECT COUNT(*) FROM patients WHERE id = 17), drug FROM prescriptions WHERE id = 101", "0,amoxicillin")

	r.printHeading("3. Any node can resolve them")
	r.restartNode(r.fieldLaptop, r.north)
	r.showCommand(r.south, "resolve", r.runSQL(r.south, "SELECT id FROM mesh_conflicts WHERE kind = 'foreign_key'"), "restore")
	r.showCommand(r.south, "resolve", r.runSQL(r.south, "SELECT id FROM mesh_conflicts WHERE kind = 'update'"), "keep")
	r.checkConvergence()
	r.checkQuery("Patient 17 is back, with the old and the new prescription", r.wardLaptop,
		"SELECT label, prescriptions.id FROM patients JOIN prescriptions ON patient_id = patients.id WHERE patients.id = 17 ORDER BY 2",
		"Patient 17,17; Patient 17,101")
	r.checkQuery("no conflict is open", r.wardLaptop, "SELECT COUNT(*) FROM mesh_conflicts", "0")
}

func (r *runner) runMistakenMerge() {
	r.printHeading("4. Two patients are merged by mistake")
	mistake := r.commitEdit(r.north, "Merge Patient 22 into Patient 21",
		"UPDATE visits SET patient_id = 21 WHERE patient_id = 22",
		"UPDATE prescriptions SET patient_id = 21 WHERE patient_id = 22",
		"UPDATE patients SET allergies = 'penicillin', phone = '555-0122' WHERE id = 21",
		"DELETE FROM patients WHERE id = 22")
	r.waitForSync(r.cluster.ListNodes()...)
	r.printLine("Work goes on, some of it on a laptop that is offline again:")
	r.restartNode(r.fieldLaptop)
	r.commitEdit(r.wardLaptop, "Prescribe on the ward", "INSERT INTO prescriptions VALUES (102, 21, 'salbutamol', 4)")
	r.commitEdit(r.south, "Correct a visit", "UPDATE visits SET reason = 'asthma review' WHERE id = 22")
	r.commitEdit(r.fieldLaptop, "Record a new phone number", "UPDATE patients SET phone = '555-0177' WHERE id = 21")
	r.waitForSync(r.north, r.south, r.wardLaptop)

	r.printHeading("5. Another clinic finds the commit and reverts it")
	r.showCommand(r.south, "log", "--table", "patients", "--row", "22")
	var preview history.RevertResult
	r.callAPI(r.south, http.MethodPost, "/revert", map[string]any{"commit": mistake, "dry_run": true}, &preview)
	r.showCommand(r.south, "revert", mistake)
	r.checkEqual("the newer prescription is listed for review", "[prescriptions [102]]", fmt.Sprint(listDependentRows(preview)))
	r.printLine("The laptop returns:")
	r.restartNode(r.fieldLaptop, r.north)
	r.checkConvergence()
	r.checkQuery("both patients are back, each with the right allergies", r.fieldLaptop,
		"SELECT id, allergies FROM patients WHERE id IN (21, 22) ORDER BY id", "21,NULL; 22,penicillin")
	r.checkQuery("Patient 22 has the visit again, with its later correction", r.fieldLaptop,
		"SELECT patient_id, reason FROM visits WHERE id = 22", "22,asthma review")
	r.checkQuery("each prescription is with its patient", r.fieldLaptop,
		"SELECT id, patient_id FROM prescriptions WHERE patient_id IN (21, 22) ORDER BY id", "21,21; 22,22; 102,21")
	r.checkQuery("the offline edit was not overwritten", r.south, "SELECT phone FROM patients WHERE id = 21", "555-0177")
	r.checkQuery("its overlap with the revert is the one open conflict", r.south,
		"SELECT kind, table_name, column_name FROM mesh_conflicts", "update,patients,phone")
}

func listDependentRows(result history.RevertResult) (names []string) {
	for _, row := range result.DependentRows {
		names = append(names, row.Table+" "+string(row.Key))
	}
	return names
}
