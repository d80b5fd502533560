package demo

import (
	"fmt"
	"net/http"

	"meshdb/internal/app/api"
)

func (r *runner) runPatientTransfer() {
	const scopeName, listPatients = "outreach", "SELECT id FROM patients WHERE id < 8 ORDER BY id"
	r.printHeading("6. A new laptop holds only the Outreach ward, and patients are transferred")
	r.showCommand(r.north, "scope", "set-root", "patients", "ward")
	r.showCommand(r.north, "scope", "set", scopeName, `["Outreach"]`)
	r.runStep(func() (err error) {
		if r.scopedLaptop, err = r.cluster.AddNode("laptop-van"); err != nil {
			return err
		}
		return r.scopedLaptop.Enrol(r.ctx, r.north, r.north, "--scope", scopeName)
	})
	laptop := r.scopedLaptop
	r.restartNode(laptop)
	r.checkQuery("it holds 13 of the 40 patients, with their visits", laptop, "SELECT COUNT(*), (SELECT COUNT(*) FROM visits) FROM patients", "13,13")
	r.printLine("While it is offline, one patient leaves its ward and another arrives:")
	r.commitEdit(laptop, "Prescribe at a home visit", "INSERT INTO prescriptions VALUES (201, 5, 'ibuprofen', 200)")
	r.commitEdit(r.north, "Transfer two patients", "UPDATE patients SET ward = 'East' WHERE id = 5", "UPDATE patients SET ward = 'Outreach' WHERE id = 7")
	r.showCommand(laptop, "sync", "--peer", r.north.SyncAddress)
	r.checkQuery("Patient 5 has left the laptop, and Patient 7 has arrived", laptop, listPatients, "2; 7")
	r.checkQuery("their prescriptions moved with them", laptop, "SELECT id FROM prescriptions WHERE patient_id IN (5, 7)", "7")
	r.checkConvergence()
	r.checkQuery("the offline prescription for Patient 5 reached the clinics", r.south, "SELECT drug FROM prescriptions WHERE id = 201", "ibuprofen")
	var expected, actual api.Digest
	r.callAPI(r.south, http.MethodGet, "/digest?scope="+scopeName, nil, &expected)
	r.callAPI(laptop, http.MethodGet, "/digest", nil, &actual)
	r.checkEqual("the laptop's digests equal a clinic's for the scope", fmt.Sprint(expected), fmt.Sprint(actual))
	r.restartNode(laptop, r.north)
}
