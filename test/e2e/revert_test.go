package e2e

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/history"
)

// The size of a large commit, and the number of its rows that each of two nodes edits afterwards.
const (
	largeRowCount  = 100_000
	editedRowCount = 2_500
)

const visitSchema = `
CREATE TABLE patients (id INT PRIMARY KEY, label VARCHAR(40) NOT NULL, phone VARCHAR(20));
CREATE TABLE visits (id INT PRIMARY KEY, patient_id INT NOT NULL, note VARCHAR(40),
  FOREIGN KEY (patient_id) REFERENCES patients (id) ON DELETE CASCADE)`

func TestRevertOfAPatientMergeKeepsAWeekOfEdits(t *testing.T) {
	group := startDisconnectedNodes(t, visitSchema+`;
		INSERT INTO patients VALUES (1, 'Ann Lee', NULL), (2, 'Anne Lee', '555-0102'), (3, 'Bo Chen', NULL);
		INSERT INTO visits VALUES (10, 1, 'cough'), (20, 2, 'rash'), (21, 2, 'fever')`, "clinic", "laptop", "district")
	clinic, laptop, district := group[0], group[1], group[2]
	mistake := clinic.commitSQL(`BEGIN; UPDATE visits SET patient_id = 1 WHERE patient_id = 2;
		UPDATE patients SET phone = '555-0102', label = 'Ann(e) Lee' WHERE id = 1; DELETE FROM patients WHERE id = 2; COMMIT`)
	group.syncAll()

	clinic.runSQL(`UPDATE visits SET note = 'rash, healed' WHERE id = 20; INSERT INTO visits VALUES (11, 1, 'check-up'), (30, 3, 'sprain')`)
	laptop.runSQL(`UPDATE patients SET phone = '555-0199' WHERE id = 1; UPDATE visits SET note = 'fever, 39' WHERE id = 21;
		INSERT INTO visits VALUES (12, 1, 'home visit')`)
	district.syncWith(clinic)

	preview := runJSON[history.RevertResult](district, "revert", mistake, "--dry-run")
	district.requireFailure("changed since the preview", "revert", mistake, "--preview-token", "stale")
	result := runJSON[history.RevertResult](district, "revert", mistake, "--preview-token", preview.Preview.Token)
	require.Equal(t, []int{4, 0}, []int{result.RowCount, result.ConflictCount})
	require.Equal(t, 1, preview.DependentRowCount)
	require.Len(t, result.DependentRows, 1)
	require.JSONEq(t, "[11]", string(result.DependentRows[0].Key))

	group.syncAll()
	group.requireRows("SELECT * FROM patients", "1|Ann Lee|555-0199", "2|Anne Lee|555-0102", "3|Bo Chen|")
	group.requireRows("SELECT * FROM visits", "10|1|cough", "11|1|check-up", "12|1|home visit", "20|2|rash, healed",
		"21|2|fever, 39", "30|3|sprain")
	group.requireConflicts("update patients [1] phone")
	require.Regexp(t, `(?s)2 rows to review.*visits \[11\].*visits \[12\]`, district.runCommand("review", mistake))
	require.Regexp(t, `\[11\].*\[12\]`, clinic.runSQL(fmt.Sprintf("CALL mesh_review('%s')", result.Commit)))

	listed := runJSON[history.Review](district, "review", mistake).DependentRows
	district.requireFailure("has no such row", "mark-reviewed", mistake, "visits", "11", listed[1].Commit.String())
	district.runCommand("mark-reviewed", mistake, "visits", "11", listed[0].Commit.String())
	laptop.runSQL(fmt.Sprintf("CALL mesh_mark_reviewed('%s', 'visits', '[12]', '%s', '%s')", mistake, listed[1].Commit, listed[1].ForeignKey))
	group.syncAll()
	require.Contains(t, clinic.runCommand("review", mistake), "0 rows to review")
	require.Contains(t, clinic.joinNode("new", clinic).runCommand("review", mistake), "0 rows to review")
}

func TestRevertOfALargeUpdateKeepsLaterEdits(t *testing.T) {
	clinic := startDisconnectedNodes(t, visitSchema, "clinic")[0]
	clinic.importRows("patients", "id,label,phone", formatRange("%[1]d,Patient %[1]d,555-%[1]d", 0, largeRowCount))
	mistake := clinic.commitSQL("UPDATE patients SET phone = 'mistake'")
	group := clinic.addMembers("laptop")
	// On each node, 2,000 edits overlap the mistake and 500 change another column.
	const editScript = "UPDATE patients SET phone = '%[1]s' WHERE id >= %[2]d AND id < %[2]d + 2000; UPDATE patients SET label = '%[1]s' WHERE id >= %[2]d + 2000 AND id < %[2]d + 2500"
	clinic.runSQL(fmt.Sprintf(editScript, "clinic", 0))
	group[1].runSQL(fmt.Sprintf(editScript, "laptop", editedRowCount))

	result := clinic.revertCommit(mistake)
	require.Equal(t, []int{largeRowCount, 2000}, []int{result.RowCount, result.ConflictCount})
	group.syncAll()
	group.requireRows("SELECT * FROM patients", slices.Concat(
		formatRange("%[1]d|Patient %[1]d|clinic", 0, 2000), formatRange("%[1]d|clinic|555-%[1]d", 2000, 2500),
		formatRange("%[1]d|Patient %[1]d|laptop", 2500, 4500), formatRange("%[1]d|laptop|555-%[1]d", 4500, 5000),
		formatRange("%[1]d|Patient %[1]d|555-%[1]d", 5000, largeRowCount))...)
	group.requireConflicts(slices.Concat(
		formatRange("update patients [%d] phone", 0, 2000), formatRange("update patients [%d] phone", 2500, 4500))...)
}

func TestRevertOfALargeInsertKeepsEditedRows(t *testing.T) {
	group := startDisconnectedNodes(t, visitSchema, "clinic", "laptop")
	clinic, laptop := group[0], group[1]
	mistake := clinic.importRows("patients", "id,label", formatRange("%[1]d,Patient %[1]d", 0, largeRowCount))
	group.syncAll()
	clinic.runSQL("UPDATE patients SET phone = 'clinic' WHERE id < 2000; INSERT INTO visits SELECT id, id, 'new' FROM patients WHERE id >= 2000 AND id < 2500")
	laptop.runSQL("UPDATE patients SET phone = 'laptop' WHERE id >= 2500 AND id < 5000")

	require.Equal(t, editedRowCount, clinic.revertCommit(mistake).ConflictCount)
	group.syncAll()
	shownRows := slices.Concat(formatRange("%[1]d|Patient %[1]d|clinic", 0, 2000), formatRange("%[1]d|Patient %[1]d|", 2000, 2500))
	group.requireRows("SELECT * FROM patients", shownRows...)
	group.requireConflicts(formatRange("delete patients [%d]", 0, 2*editedRowCount)...)

	// The laptop's edits arrived after their rows were deleted, and the conflicts hold them.
	laptop.runCommand("resolve", "--kind", "delete", "restore")
	group.syncAll()
	group.requireRows("SELECT * FROM patients", slices.Concat(shownRows, formatRange("%[1]d|Patient %[1]d|laptop", 2500, 5000))...)
	group.requireConflicts()
}

func TestRevertOfALargeCascadingDeleteKeepsLaterEdits(t *testing.T) {
	const patientCount = largeRowCount / 2
	clinic := startDisconnectedNodes(t, visitSchema, "clinic")[0]
	clinic.importRows("patients", "id,label", formatRange("%[1]d,Patient %[1]d", 0, patientCount))
	clinic.importRows("visits", "id,patient_id,note", formatRange("%[1]d,%[1]d,Visit %[1]d", 0, patientCount))
	group := clinic.addMembers("laptop")
	mistake := clinic.commitSQL("DELETE FROM patients")
	clinic.importRows("patients", "id,label", formatRange("%d,Entered again", 0, editedRowCount))
	group[1].runSQL("UPDATE visits SET note = 'laptop' WHERE id >= 2500 AND id < 5000")

	result := clinic.revertCommit(mistake)
	// The visits of the patients that were entered again return to keys that other rows have by now.
	require.Equal(t, []int{largeRowCount, 2 * editedRowCount}, []int{result.RowCount, result.ConflictCount})
	group.syncAll()
	group.requireRows("SELECT id, label FROM patients", slices.Concat(
		formatRange("%d|Entered again", 0, 2500), formatRange("%[1]d|Patient %[1]d", 2500, patientCount))...)
	group.requireRows("SELECT * FROM visits", slices.Concat(formatRange("%[1]d|%[1]d|Visit %[1]d", 0, 2500),
		formatRange("%[1]d|%[1]d|laptop", 2500, 5000), formatRange("%[1]d|%[1]d|Visit %[1]d", 5000, patientCount))...)
	group.requireConflicts(slices.Concat(formatRange("unique patients [%d]", 0, 2500), formatRange("update visits [%d] note", 2500, 5000),
		formatRange("foreign_key visits [%d]", 0, 2500))...)
}

func TestConcurrentRevertsAgreeAndCanBeReverted(t *testing.T) {
	group := startDisconnectedNodes(t, patientSchema, "clinic", "laptop")
	clinic, laptop := group[0], group[1]
	mistake := clinic.commitSQL(`BEGIN; UPDATE patients SET phone = 'mistake' WHERE id = 1; DELETE FROM patients WHERE id = 2;
		INSERT INTO patients VALUES (4, 'Patient 4', NULL); COMMIT`)
	group.syncAll()
	originalRows := []string{"1|Patient 1|555-0101", "2|Patient 2|", "3|Patient 3|"}

	first := clinic.commitSQL("CALL mesh_revert('" + mistake + "')")
	second := laptop.revertCommit(mistake).Commit.String()
	group.syncAll()
	group.requireRows("SELECT * FROM patients", originalRows...)
	group.requireConflicts()
	laptop.requireResponse(409, "POST", "/revert", `{"commit": "`+mistake+`"}`)

	redo := runJSON[history.RevertResult](laptop, "revert", first, second).Commit.String()
	group.syncAll()
	group.requireRows("SELECT * FROM patients", "1|Patient 1|mistake", "3|Patient 3|", "4|Patient 4|")
	group.requireConflicts()

	clinic.revertCommit(redo)
	group.syncAll()
	group.requireRows("SELECT * FROM patients", originalRows...)
	group.requireConflicts()
}

func TestBranchIsMergedTwiceAndAMergeIsReverted(t *testing.T) {
	group := startDisconnectedNodes(t, patientSchema, "clinic", "laptop")
	clinic, laptop := group[0], group[1]
	clinic.runSQL("CALL mesh_branch('study'); USE `main@study`; UPDATE patients SET phone = 'first' WHERE id <= 2; " +
		"CREATE TABLE results (id INT PRIMARY KEY, score INT); INSERT INTO results VALUES (1, 10)")
	clinic.runSQL("UPDATE patients SET label = 'Renamed' WHERE id = 1")
	group[:1].requireRows("SELECT p.label, b.phone FROM patients p JOIN `main@study`.patients b USING (id) WHERE id = 1", "Renamed|first")
	clinic.runSQL("CALL mesh_merge('study')")
	group.syncAll()
	group.requireRows("SELECT * FROM patients", "1|Renamed|first", "2|Patient 2|first", "3|Patient 3|")
	group.requireConflicts()

	clinic.killAndStart()
	laptop.runSQL("UPDATE patients SET phone = 'laptop' WHERE id = 2")
	clinic.runSQL("UPDATE patients SET phone = 'clinic' WHERE id = 3")
	clinic.runSQL("UPDATE patients SET phone = 'second'; INSERT INTO results VALUES (2, 20)", "--branch", "study")
	merge := clinic.requireResponse(200, "POST", "/branches/study/merge", "{}")
	require.EqualValues(t, 4, merge["row_count"])
	require.EqualValues(t, 1, merge["conflict_count"])
	group.syncAll()
	group.requireRows("SELECT * FROM patients", "1|Renamed|second", "2|Patient 2|laptop", "3|Patient 3|clinic")
	group.requireRows("SELECT * FROM results", "1|10", "2|20")
	group.requireConflicts("update patients [2] phone", "update patients [3] phone")

	laptop.revertCommit(merge["commit"].(string))
	group.syncAll()
	group.requireRows("SELECT * FROM patients", "1|Renamed|first", "2|Patient 2|laptop", "3|Patient 3|clinic")
	group.requireRows("SELECT * FROM results", "1|10")
	// The laptop's edit still competes, now with the value that the revert put back.
	group.requireConflicts("update patients [2] phone")
}
