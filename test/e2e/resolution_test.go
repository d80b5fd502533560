package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// startPrescribingAgainstDeletion returns two synced nodes, of which one deleted patient 2 while the other
// prescribed for that patient.
func startPrescribingAgainstDeletion(t *testing.T) (group nodeGroup, conflictID string) {
	group = startDisconnectedNodes(t, patientSchema, "north", "south")
	group[0].runSQL("DELETE FROM patients WHERE id = 2")
	group[1].runSQL("INSERT INTO prescriptions VALUES (7, 2, 'insulin')")
	group.syncAll()
	group.requireRows("SELECT id FROM patients", "1", "3")
	group.requireRows("SELECT * FROM prescriptions", "7|2|insulin")
	group.requireConflicts("foreign_key prescriptions [7]")
	return group, group[0].findConflict("TRUE")
}

func TestPrescriptionAgainstDeletionIsResolvedEachWay(t *testing.T) {
	t.Parallel()
	for action, expected := range map[string]struct{ patients, prescriptions []string }{
		"restore": {[]string{"1|Patient 1", "2|Patient 2", "3|Patient 3"}, []string{"7|2|insulin"}},
		"delete":  {[]string{"1|Patient 1", "3|Patient 3"}, nil},
	} {
		t.Run(action, func(t *testing.T) {
			group, id := startPrescribingAgainstDeletion(t)
			group[0].requireResponse(409, "POST", "/conflicts/"+id+"/resolve", `{"action": "keep"}`)
			resolution := group[0].commitSQL("CALL mesh_resolve('" + id + "', '" + action + "')")
			group.syncAll()
			group.requireRows("SELECT id, label FROM patients", expected.patients...)
			group.requireRows("SELECT * FROM prescriptions", expected.prescriptions...)
			group.requireConflicts()

			group[1].revertCommit(resolution)
			group.syncAll()
			group.requireRows("SELECT * FROM prescriptions", "7|2|insulin")
			require.Equal(t, id, group[0].findConflict("kind = 'foreign_key'"))
		})
	}
}

func TestOppositeResolutionsOfAMissingParentLoseNothing(t *testing.T) {
	group, id := startPrescribingAgainstDeletion(t)
	group[0].runCommand("resolve", id, "restore")
	deletion := group[1].requireResponse(200, "POST", "/conflicts/"+id+"/resolve", `{"action": "delete"}`)["commit"].(string)
	group.syncAll()
	// The restore affirmed the prescription, so its deletion is a conflict, which undoing the deletion closes.
	group.requireRows("SELECT id FROM patients", "1", "2", "3")
	group.requireRows("SELECT * FROM prescriptions")
	group.requireConflicts("delete prescriptions [7]")
	group[0].revertCommit(deletion)
	group.syncAll()
	group.requireRows("SELECT * FROM prescriptions", "7|2|insulin")
	group.requireConflicts()
}

func TestOppositeResolutionsReopenTheConflict(t *testing.T) {
	group := startDisconnectedNodes(t, patientSchema, "north", "south")
	north, south := group[0], group[1]
	north.runSQL("DELETE FROM patients WHERE id = 2; UPDATE patients SET phone = 'north' WHERE id = 1")
	south.runSQL("UPDATE patients SET phone = 'south' WHERE id <= 2")
	group.syncAll()
	openConflicts := []string{"update patients [1] phone", "delete patients [2]"}
	group.requireConflicts(openConflicts...)
	updateID, deleteID := north.findConflict("kind = 'update'"), north.findConflict("kind = 'delete'")

	north.runCommand("resolve", deleteID, "keep")
	south.runCommand("resolve", deleteID, "restore")
	for index, member := range group {
		version := member.runSQL("SELECT JSON_UNQUOTE(JSON_EXTRACT(detail, '$.versions[" + "01"[index:index+1] + "].id')) FROM mesh_conflicts")
		member.runSQL("CALL mesh_resolve('" + updateID + "', 'choose', '" + version + "')")
	}
	group.syncAll()
	group.requireConflicts(openConflicts...)
	group.requireRows("SELECT id FROM patients", "1", "3")
	group.requireRows("SELECT kind, CAST(detail AS CHAR) LIKE '%\"value\": \"north\"%', CAST(detail AS CHAR) LIKE '%\"value\": \"south\"%' FROM mesh_conflicts", "update|1|1", "delete|0|1")

	north.runCommand("resolve", deleteID, "restore")
	north.runCommand("resolve", updateID, "keep")
	group.syncAll()
	group.requireRows("SELECT * FROM patients WHERE id = 2", "2|Patient 2|south")
	group.requireConflicts()
}

func TestResolutionIsRefusedIfItsConflictsHaveChanged(t *testing.T) {
	group := startDisconnectedNodes(t, patientSchema, "north", "south", "laptop")
	north := group[0]
	for _, member := range group {
		member.runSQL("UPDATE patients SET phone = '" + member.Name + "' WHERE id = 1")
	}
	group[:2].syncAll()
	id := north.findConflict("TRUE")
	readRequest := func() string {
		revision := north.requireResponse(200, "GET", "/conflicts/"+id, "")["revision"].(string)
		return `{"action": "keep", "revisions": {"` + id + `": "` + revision + `"}}`
	}
	staleRequest := readRequest()
	group.syncAll()
	north.requireResponse(409, "POST", "/conflicts/"+id+"/resolve", staleRequest)
	north.requireResponse(409, "POST", "/conflicts/resolve", `{"action": "keep", "all": true, "expected_count": 2}`)
	group.requireConflicts("update patients [1] phone")
	north.requireResponse(200, "POST", "/conflicts/"+id+"/resolve", readRequest())
	group[:1].requireConflicts()
}

// Each restore looks for its parent among index entries that are all deleted.
func TestLargeDeletionIsRestoredInBulk(t *testing.T) {
	const rowCount = 30_000
	group := startDisconnectedNodes(t, `CREATE TABLE patients (id INT PRIMARY KEY, chart INT UNIQUE);
		CREATE TABLE visits (id INT PRIMARY KEY, chart INT, note VARCHAR(10), FOREIGN KEY (chart) REFERENCES patients (chart) ON DELETE CASCADE)`, "clinic", "laptop")
	clinic, laptop := group[0], group[1]
	clinic.importRows("patients", "id,chart", formatRange("%[1]d,%[1]d", 0, rowCount))
	clinic.importRows("visits", "id,chart", formatRange("%[1]d,%[1]d", 0, rowCount))
	group.syncAll()
	clinic.runSQL("DELETE FROM patients")
	laptop.runSQL("UPDATE visits SET note = 'laptop'")
	group.syncAll()
	laptop.runCommand("resolve", "--kind", "delete", "restore")
	group.syncAll()
	group.requireRows("SELECT patients.id, note FROM patients JOIN visits USING (chart)", formatRange("%d|laptop", 0, rowCount)...)
	group.requireConflicts()
}
